package bench

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"vouch/internal/clock"
	"vouch/internal/cluster"
	"vouch/internal/demo"
)

// Disk is a plain directory.
func Disk() Product {
	return Product{"disk", stores, func(_ context.Context, s *system, at Setting, _ int) error {
		s.folders = []string{at.Dir}
		return nil
	}}
}

// Nothing runs journal/mount-floor/nothing.c, which shows what FUSE itself costs. It needs root.
func Nothing(program string) Product {
	return Product{"nothing", takesWrites, func(ctx context.Context, s *system, at Setting, _ int) error {
		dir := filepath.Join(at.Dir, "mount")
		return s.mount(ctx, dir, program, dir, "poll")
	}}
}

// SeaweedFS runs a master, a filer and three volume servers on loopback, which keep three copies. It neither encrypts nor syncs them.
func SeaweedFS(program string) Product {
	return Product{"seaweedfs", fetchesOnDemand, func(ctx context.Context, s *system, at Setting, devices int) error {
		addresses, err := cluster.FreeAddresses(10)
		if err != nil {
			return err
		}
		host, _, _ := strings.Cut(addresses[0], ":")
		port := func(i int) string { return strings.TrimPrefix(addresses[i], host+":") }
		master, filer := "-master="+addresses[0]+"."+port(1), "-filer="+addresses[8]+"."+port(9)
		volume := []string{"volume", master, "-dir=.", "-max=40"}
		for i, words := range [][]string{
			{"master", "-mdir=.", "-peers=none", "-telemetry=false", "-defaultReplication=002", "-volumeSizeLimitMB=1024"},
			volume, volume, volume, {"filer", master, "-localSocket=socket"},
		} {
			argv := slices.Concat([]string{program}, words, []string{"-ip=" + host, "-port=" + port(2*i), "-port.grpc=" + port(2*i+1)})
			if _, err := s.launch(filepath.Join(at.Dir, fmt.Sprint(words[0], i)), argv...); err != nil {
				return err
			}
		}
		time.Sleep(10 * time.Second) // For the volume servers to have joined.
		for i := range devices {
			dir := filepath.Join(at.Dir, fmt.Sprint("mount", i))
			if err := s.mount(ctx, dir, program, "mount", filer, "-filer.path=/shared", "-dir="+dir, "-cacheDir=.", "-cacheCapacityMB=4096", "-localSocket=socket"); err != nil {
				return err
			}
		}
		return nil
	}}
}

// launch runs a program in a new directory, with no environment.
func (s *system) launch(home string, argv ...string) (*demo.Child, error) {
	if err := os.Mkdir(home, 0o700); err != nil {
		return nil, err
	}
	program, err := exec.LookPath(argv[0])
	if err == nil {
		program, err = filepath.Abs(program)
	}
	if err != nil {
		return nil, err
	}
	child, err := demo.Start(demo.Process{Name: program, Log: filepath.Join(home, "log"), Argv: append([]string{"env", "-i", "-C", home, "HOME=" + home, "PATH=" + os.Getenv("PATH"), program}, argv[1:]...)})
	if err == nil {
		s.stops = slices.Insert(s.stops, 0, child.Stop)
	}
	return child, err
}

// mount adds a device, once its program has mounted dir.
func (s *system) mount(ctx context.Context, dir string, argv ...string) error {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	child, err := s.launch(dir+".home", argv...)
	if err != nil {
		return err
	}
	s.folders, s.pids = append(s.folders, dir), append(s.pids, child.PID)
	s.stops = slices.Insert(s.stops, 0, func() { _ = exec.Command("fusermount3", "-uz", dir).Run() }) // It may never have mounted.
	for began := time.Now(); time.Since(began) < time.Minute && clock.Sleep(ctx, 50*time.Millisecond); {
		if exec.CommandContext(ctx, "mountpoint", "-q", dir).Run() == nil {
			return nil
		}
	}
	return fmt.Errorf("%s did not mount %s", argv[0], dir)
}
