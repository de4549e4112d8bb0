package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/wire"
)

func featuresCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "features", Short: "Time reads of one large folder, and changes to a large fleet", Args: cobra.NoArgs}
	files := cmd.Flags().Int("files", 1_000_000, "files in the folder")
	devices := cmd.Flags().Int("devices", 120_000, "devices in the fleet, each a member of three folders")
	cmd.RunE = inScratch(func(ctx context.Context, dir string) error {
		c, err := startCluster(ctx, dir, 3, 1)
		if err != nil {
			return err
		}
		defer c.close()
		f := features{c, ctx, c.folders[0]}
		var filled time.Time
		for _, step := range []struct {
			name string
			run  func() (items int, err error)
		}{
			{"create the files", func() (int, error) {
				defer func() { filled = time.Now() }()
				return *files, c.fill(ctx, 0, *files, 1)
			}},
			{"snapshot, with a save between pages", f.snapshot},
			{"history of a file", func() (int, error) { return f.history("scene0/render_000000.exr") }},
			{"history of a directory", func() (int, error) { return f.history("scene1") }},
			{"history of the folder", func() (int, error) { return f.history("") }},
			{"plan a rewind of those saves", func() (int, error) { return f.rewind(filled.UnixNano()) }},
			{"plan a rewind of everything", func() (int, error) { return f.rewind(1) }},
			{"look for a deleted tree", func() (int, error) { return f.rewind(0) }},
			{"add the fleet", func() (int, error) { return f.addFleet(*devices) }},
			{"list the fleet", f.listFleet},
		} {
			start := time.Now()
			items, err := step.run()
			if err != nil {
				return fmt.Errorf("%s: %w", step.name, err)
			}
			fmt.Printf("%-38s %8.3f s  %8d items\n", step.name, time.Since(start).Seconds(), items)
		}
		return nil
	})
	return cmd
}

type features struct {
	*cluster
	ctx    context.Context
	folder uint64
}

func (f features) snapshot() (items int, _ error) {
	request := &wire.SnapshotRequest{Folder: f.folder}
	for version := 1; ; version++ {
		reply, err := f.admin.Snapshot(f.ctx, request)
		if err != nil {
			return 0, err
		}
		if items += len(reply.Revisions); reply.NextPage == nil {
			if uint64(items) != reply.Cursor.Seq {
				return 0, fmt.Errorf("got %d of %d files", items, reply.Cursor.Seq)
			}
			return items, nil
		}
		request = &wire.SnapshotRequest{Folder: f.folder, Page: reply.NextPage}
		if err := f.save(f.ctx, save{version: version}); err != nil {
			return 0, err
		}
	}
}

func (f features) history(path string) (items int, _ error) {
	for after := uint64(0); ; {
		reply, err := f.admin.History(f.ctx, &wire.HistoryRequest{Folder: f.folder, Path: []byte(path), AfterSeq: after})
		if items += len(reply.GetRevisions()); !reply.GetMore() {
			return items, err
		}
		after = reply.Revisions[len(reply.Revisions)-1].Seq
	}
}

func (f features) rewind(toNs int64) (items int, _ error) {
	for page := []byte(nil); ; {
		reply, err := f.admin.Rewind(f.ctx, &wire.RewindRequest{Folder: f.folder, ToTimeNs: toNs, Page: page})
		if items, page = items+len(reply.GetSteps()), reply.GetNextPage(); page == nil {
			return items, err
		}
	}
}

func (f features) addFleet(devices int) (int, error) {
	change, folders := &wire.Change{}, devices/5+1
	for i := range folders {
		change.CreateFolders = append(change.CreateFolders, fmt.Sprint("team", i))
	}
	for i := range devices {
		name, key := fmt.Sprint("device", i), draw('k', i)
		change.AddDevices = append(change.AddDevices, &wire.Device{Name: name, TokenKey: key[:]})
		for n := range 3 {
			folder := change.CreateFolders[fileID('m', i, n)%uint64(folders)]
			change.Memberships = append(change.Memberships, &wire.Membership{Folder: folder, Device: name, Permission: wire.Permission_WRITE})
		}
	}
	_, err := f.admin.Change(f.ctx, change)
	return change.Items(), err
}

func (f features) listFleet() (items int, _ error) {
	for page := []byte(nil); ; {
		reply, err := f.admin.Devices(f.ctx, &wire.ListRequest{Page: page})
		if items, page = items+len(reply.GetDevices()), reply.GetNextPage(); page == nil {
			return items, err
		}
	}
}
