package admincmd

import (
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/wire"
)

const actionNames = "save, move, delete, download, mkdir or attributes"

// deedRow is a deed as scripts see it.
type deedRow struct {
	Time   time.Time `json:"time"`
	User   string    `json:"user"`
	Device string    `json:"device"`
	Action string    `json:"action"`
	Size   uint64    `json:"size"`
	Path   string    `json:"path"`
	From   string    `json:"from,omitempty"`
}

var deedHeadings = []string{"TIME", "USER", "DEVICE", "ACTION", "SIZE", "PATH", "FROM"}

func (r deedRow) cells() []string {
	return []string{r.Time.Format(time.RFC3339), r.User, r.Device, r.Action, strconv.FormatUint(r.Size, 10), r.Path, r.From}
}

func activityCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "activity", Short: "List who saved, moved, deleted or downloaded what, across folders, oldest first", Args: cobra.NoArgs,
		Example: "  vouch admin activity --since 7d --user ana --action delete,download --csv",
	}
	request, flags := &wire.DeedsRequest{UntilNs: math.MaxInt64}, cmd.Flags()
	since := flags.String("since", "1d", "from this `time`, such as \"2027-01-05 14:30\", or this long ago")
	until := flags.String("until", "", "up to this `time`, or this long ago")
	flags.StringVar(&request.User, "user", "", "only this `person`'s, by the name that they had then")
	flags.StringVar(&request.Device, "device", "", "only this `device`'s")
	folder := flags.String("folder", "", "only in this `folder`")
	actions := flags.StringSlice("action", nil, "only these `actions`: "+actionNames)
	asJSON, asCSV := cliutil.JSONFlag(cmd), flags.Bool("csv", false, "print CSV")
	cmd.MarkFlagsMutuallyExclusive("json", "csv")
	cmd.PreRunE = func(*cobra.Command, []string) error { return narrowDeeds(request, *since, *until, *actions) }
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		names, err := everyFolderName(ctx, admin)
		if err != nil {
			return err
		}
		var only []uint64
		if *folder != "" { // Deleted folders may have its name too.
			if maps.DeleteFunc(names, func(_ uint64, name string) bool { return name != *folder }); len(names) == 0 {
				return fmt.Errorf("there is no folder %q", *folder)
			}
			only = slices.Collect(maps.Keys(names))
		}
		deeds, err := admin.Deeds(ctx, request, only)
		if err == nil && len(deeds) == 0 {
			err = checkDoers(ctx, admin, request)
		}
		if err != nil {
			return err
		}
		return printDeeds(cmd.OutOrStdout(), deeds, names, *asJSON, *asCSV)
	})
}

// everyFolderName covers deleted folders, whose history is kept.
func everyFolderName(ctx context.Context, admin *cluster.Admin) (map[uint64]string, error) {
	names := map[uint64]string{}
	return names, promptly(ctx, func(ctx context.Context) error {
		live, err := readAll(ctx, &wire.ListRequest{}, admin.Meta.Folders, (*wire.FolderList).GetFolders)
		if err != nil {
			return err
		}
		deleted, err := admin.DeletedFolders(ctx)
		for _, f := range slices.Concat(live, deleted) {
			names[f.Id] = f.Name
		}
		return err
	})
}

func narrowDeeds(request *wire.DeedsRequest, since, until string, actions []string) error {
	if day, err := time.Parse(time.DateOnly, strings.TrimSpace(until)); err == nil { // A date lasts to its end.
		until = day.Format(time.DateOnly) + " 23:59:59.999999999"
	}
	for into, text := range map[*int64]string{&request.SinceNs: since, &request.UntilNs: until} {
		if text != "" {
			at, err := cliutil.ParseTime(text, time.Now())
			if err != nil {
				return cliutil.Usagef("%w", err)
			}
			*into = int64(max(0, at.Sub(time.Unix(0, 0))))
		}
	}
	if request.UntilNs < request.SinceNs {
		return cliutil.Usagef("--until is before --since, which is %s", since)
	}
	for _, name := range actions {
		action, known := wire.Deed_Action_value[strings.ToUpper(strings.TrimSpace(name))]
		if !known {
			return cliutil.Usagef("%q is not an action: use %s", name, actionNames)
		}
		request.Actions = append(request.Actions, wire.Deed_Action(action))
	}
	return nil
}

// checkDoers keeps a mistyped name from passing for someone who did nothing.
func checkDoers(ctx context.Context, admin *cluster.Admin, request *wire.DeedsRequest) (err error) {
	if request.User != "" {
		_, err = admin.Meta.Party(ctx, &wire.Party{Kind: wire.Party_USER, Name: request.User})
	}
	if err == nil && request.Device != "" {
		_, err = admin.Meta.Access(ctx, &wire.AccessRequest{Device: request.Device})
	}
	return err
}

func printDeeds(w io.Writer, deeds []*wire.Deed, folders map[uint64]string, asJSON, asCSV bool) error {
	rowOf := func(d *wire.Deed) deedRow {
		folder := cmp.Or(folders[d.Folder], fmt.Sprintf("(folder %d)", d.Folder))
		row := deedRow{time.Unix(0, d.TimeNs), d.User, d.Device, strings.ToLower(d.Action.String()), d.Size, folder + "/" + string(d.Path), ""}
		if len(d.From) > 0 {
			row.From = folder + "/" + string(d.From)
		}
		return row
	}
	if asCSV {
		table := csv.NewWriter(w)
		_ = table.Write(convert(deedHeadings, strings.ToLower)) // Error has the first failure.
		for _, d := range deeds {
			_ = table.Write(convert(rowOf(d).cells(), notAFormula))
		}
		table.Flush()
		return table.Error()
	}
	const page = 10_000
	list := cliutil.NewList(w, asJSON, deedHeadings, deedRow.cells)
	for some := range slices.Chunk(deeds, page) {
		if err := list.Add(convert(some, rowOf)); err != nil {
			return err
		}
	}
	return list.End()
}

// notAFormula keeps a spreadsheet from running a name.
func notAFormula(cell string) string {
	if strings.IndexAny(cell, "=+-@\t\r") == 0 {
		return "'" + cell
	}
	return cell
}
