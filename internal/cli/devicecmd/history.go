package devicecmd

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device"
	"vouch/internal/device/front/socket"
	"vouch/internal/device/rules/report"
	"vouch/internal/rewind"
	"vouch/internal/wire"
)

// shortID is how much of a revision's id a table shows. Commands take any unique prefix.
const shortID = 12

func logCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "log PATH",
		Short:   "List the revisions of a file or a directory",
		Long:    "List revisions, oldest first. For a directory, that is of everything in it, deleted files too.",
		Example: "  vouch log cover.psd\n  vouch log ~/Vouch/shared --last 20 --json",
		Args:    cobra.ExactArgs(1),
	}
	asJSON := cliutil.JSONFlag(cmd)
	last := cmd.Flags().Uint32P("last", "n", 0, "list only this `many` of the newest")
	cmd.RunE = eachPath(func(cmd *cobra.Command, at target) error {
		yieldTerminal(cmd)
		headings := []string{"REVISION", "TIME", "DEVICE", "SIZE", "CHANGE", "PATH"}
		list := cliutil.NewList(cmd.OutOrStdout(), *asJSON, headings, func(v device.Version) []string {
			if v.Doubt != "" {
				v.Change += " (doubt: " + v.Doubt + ")"
			}
			if v.Coming {
				v.Change += " (coming)"
			}
			return []string{v.Revision[:shortID], rewind.Keeping(v.Time.Local()), wire.Author(v.User, v.Device), humanize.IBytes(v.Size), v.Change, v.Path}
		})
		if err := readLog(cmd, at, int(*last), list.Add); err != nil {
			return err
		}
		return list.End()
	})
	return cmd
}

func readLog(cmd *cobra.Command, at target, last int, use func([]device.Version) error) error {
	return readPages(cmd, at, device.CallLog, device.LogRequest{Path: at.path, Last: last}, humanize.Comma, use)
}

// readPages uses each page as it comes, since a folder may have millions of revisions.
func readPages[Request, Page any](cmd *cobra.Command, at target, call socket.Call[Request, socket.None], request Request, unit func(int64) string, use func(Page) error) error {
	pages, sink := io.Pipe()
	defer pages.Close()
	go func() {
		_, err := askInto(cmd, sink, at.state, call, request, unit)
		sink.CloseWithError(cmp.Or(err, errLastPage))
	}()
	for decoder := gob.NewDecoder(pages); ; {
		var page Page
		err := decoder.Decode(&page)
		if errors.Is(err, errLastPage) {
			return nil
		} else if err == nil {
			err = use(page)
		}
		if err != nil {
			return err
		}
	}
}

var errLastPage = errors.New("the pages have ended")

func revisionFlag(cmd *cobra.Command) *string {
	id := cmd.Flags().StringP("revision", "r", "", "the revision's `id` from vouch log, or its first digits")
	_ = cmd.RegisterFlagCompletionFunc("revision", completeRevisions)
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("revision") && *id == "" {
			return cliutil.Usagef("--revision is empty: take an id from `vouch log`")
		}
		return nil
	}
	return id
}

// completeRevisions offers the newest first.
func completeRevisions(cmd *cobra.Command, args []string, _ string) (ids []cobra.Completion, _ cobra.ShellCompDirective) {
	_ = eachPath(func(cmd *cobra.Command, at target) error {
		return readLog(cmd, at, 50, func(versions []device.Version) error {
			for _, v := range slices.Backward(versions) {
				ids = append(ids, cobra.CompletionWithDesc(v.Revision[:shortID], fmt.Sprint(formatTime(v.Time), ", ", v.Change, " by ", cliutil.Text(v.Device))))
			}
			return nil
		})
	})(cmd, args)
	return ids, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveKeepOrder
}

func catCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "cat PATH --revision ID",
		Short:   "Print a revision, fetched from the servers",
		Example: "  vouch cat notes.md --revision 3f9c01ab | diff - notes.md",
		Args:    cobra.ExactArgs(1),
	}
	revision := revisionFlag(cmd)
	_ = cmd.MarkFlagRequired("revision")
	cmd.RunE = eachPath(func(cmd *cobra.Command, at target) error {
		yieldTerminal(cmd)
		_, err := ask(cmd, at.state, device.CallCat, device.RevisionRequest{Path: at.path, Revision: *revision})
		return err
	})
	return cmd
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore PATH... [--revision ID]",
		Short: "Bring back a revision, or a deleted file or tree",
		Long: `Save an earlier revision's content as a new revision. Without --revision,
bring back a deleted file or directory as it was just before the deletion.`,
		Example: "  vouch restore cover.psd --revision 3f9c01ab\n  vouch restore ~/Vouch/shared/deleted-project",
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("revision") {
				return cobra.ExactArgs(1)(cmd, args)
			}
			return cobra.MinimumNArgs(1)(cmd, args)
		},
	}
	revision, tags := revisionFlag(cmd), ifFlag(cmd)
	cmd.RunE = eachPath(func(cmd *cobra.Command, at target) error {
		switch hasRevision := cmd.Flags().Changed("revision"); {
		case tags() != nil && !hasRevision:
			return cliutil.Usagef("--if needs --revision: copy the command from `vouch status`")
		case tags() != nil:
			_, err := ask(cmd, at.state, device.CallRestoreIf, device.UndoRequest{Named: report.Named{Path: at.path, If: tags()}, Revision: *revision})
			return err
		case hasRevision:
			_, err := ask(cmd, at.state, device.CallRestore, device.RevisionRequest{Path: at.path, Revision: *revision})
			return err
		}
		plan, err := planRewind(cmd, at, device.RewindRequest{Path: at.path})
		// A directory that everyone else has lost stays here if it holds an ignored file.
		bringsBack := false
		for page, unread := range plan.From(0) {
			err = cmp.Or(err, unread)
			if bringsBack = slices.ContainsFunc(page, func(s *wire.RewindStep) bool {
				return string(s.Path) == at.path && s.Ops[0].Kind == wire.Kind_DIRECTORY
			}); bringsBack {
				break
			}
		}
		if !bringsBack && exists(at.mounted(at.path)) && at.linkAbove(at.path) == "" {
			return cliutil.Usagef("%s is not deleted: name a --revision from `vouch log`, or use `vouch rewind`", at.path)
		} else if err != nil {
			return err
		}
		if plan.IsEmpty() {
			return fmt.Errorf("no deletion of %s is on record", at.path)
		}
		for _, step := range plan.Left {
			tell(cmd, "%s: %s", cliutil.Text(string(step.Path)), cliutil.Text(step.Left))
		}
		return applyPlan(cmd, at, plan)
	})
	return cmd
}
