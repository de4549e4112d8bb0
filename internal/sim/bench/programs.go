package bench

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"image"
	"image/png"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// These scenarios run real programs.

// shell times a script, which finds its inputs in $IN.
func (s *system) shell(ctx context.Context, dir, script string) (float64, error) {
	cmd, began := exec.CommandContext(ctx, "sh", "-ec", script), time.Now()
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "IN="+s.inputs, "GIT_CONFIG_GLOBAL=/dev/null")
	if output, err := cmd.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("%s: %w: %s", script, err, output)
	}
	return milliseconds(time.Since(began)), nil
}

// sources makes $IN/tree of text files, ten to a directory and three levels deep.
func (s *system) sources(count, median int) ([]save, error) {
	saves := make([]save, count)
	for i := range saves {
		saves[i] = save{name: fmt.Sprintf("part%d/unit%d/dir%d/file%d.txt", i/1000, i/100, i/10, i), content: hex.AppendEncode(nil, fresh(min(unevenSize(median/2), 32<<10)))}
		path := filepath.Join(s.inputs, "tree", saves[i].name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return nil, err
		}
		if err := os.WriteFile(path, saves[i].content, 0o644); err != nil {
			return nil, err
		}
	}
	return saves, nil
}

func untar(ctx context.Context, s *system, median int) ([]Figure, error) {
	saves, err := s.sources(10000, median)
	if err == nil {
		_, err = s.shell(ctx, s.inputs, "cd tree; tar -cf ../tree.tar *; sync -f .")
	}
	if err != nil {
		return nil, err
	}
	began := time.Now()
	written, err := s.shell(ctx, s.folders[0], `exec tar -xf "$IN/tree.tar"`)
	if err != nil {
		return nil, err
	}
	arrived, err := allArrived(ctx, saves, s.folders[1:])
	return s.writeAndTotal(written, arrived.Sub(began)), err
}

const makeRepository = `cd tree; mkdir c; cd c
	for i in $(seq 20); do printf '#include <stdio.h>\n#include <string.h>\n' > h$i.h; echo "#include \"h$i.h\"" >> all.h; done
	for i in $(seq 200); do printf '#include "all.h"\nint f%d(void) { return 1; }\n' $i > f$i.c; echo "int f$i(void); n += f$i();" >> calls.h; done
	printf 'int main(void) { int n = 0;\n#include "calls.h"\nreturn n != 200; }\n' > main.c
	printf 'CFLAGS = -MD\nprogram: $(patsubst %%.c,%%.o,$(wildcard *.c))\n\t$(CC) -o $@ $^\n' > Makefile
	cd ..; git init -q; git add -A; git -c user.name=a -c user.email=a@example.com commit -qm first; git gc -q; sync -f .`

func cloneAndBuild(ctx context.Context, s *system, median int) ([]Figure, error) {
	saves, err := s.sources(2000, median)
	if err == nil {
		_, err = s.shell(ctx, s.inputs, makeRepository)
	}
	if err != nil {
		return nil, err
	}
	cloned, err := s.shell(ctx, s.folders[0], `git clone -q "file://$IN/tree" clone`)
	if err != nil {
		return nil, err
	}
	built, err := s.shell(ctx, s.folders[0], "make -s -j4 -C clone/c; clone/c/program")
	if err != nil {
		return nil, err
	}
	_, err = allArrived(ctx, saves, []string{filepath.Join(s.folders[len(s.folders)-1], "clone")})
	return []Figure{{"clone_ms", cloned}, {"build_ms", built}}, err
}

// saver copies a file, says when its close began, and then computes or rests until its input ends.
const saver = `import os, select, sys, time
source, path, then = sys.argv[1:]
data, fd = open(source, "rb").read(), os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
data and os.write(fd, data)
closing = time.time_ns()
os.close(fd)
while not select.select([0], [], [], 0 if then == "computes" else None)[0]:
    pass
print(closing)`

// promptSaves times the saves that are spared most of the wait for their program.
func promptSaves(ctx context.Context, s *system, size int) (figures []Figure, _ error) {
	for _, kind := range []struct {
		figure, name, then string
		size               int
	}{{"computing_ms", "frame%d.png", "computes", size}, {"shorter_ms", "frame%d.png", "rests", size / 2}, {"empty_ms", "claim%d.png", "rests", 0}} {
		var took latencies
		for i := range 10 {
			time.Sleep(300*time.Millisecond + rand.N(400*time.Millisecond))
			d, err := s.deliverBy(ctx, save{name: fmt.Sprintf(kind.name, i), content: picture(kind.size)}, kind.then)
			if err != nil {
				return nil, err
			}
			took.add(d)
		}
		figures = append(figures, Figure{kind.figure, took.percentile(50)})
	}
	return figures, nil
}

// picture returns a PNG of about some size, or nothing for zero.
func picture(size int) []byte {
	var out bytes.Buffer
	_ = png.Encode(&out, &image.Gray{Pix: fresh(size), Stride: size, Rect: image.Rect(0, 0, size, 1)}) // It only refuses an empty one.
	return out.Bytes()
}

// deliverBy is deliver with saver as the writer.
func (s *system) deliverBy(ctx context.Context, saved save, then string) (time.Duration, error) {
	if _, err := saved.write(s.inputs); err != nil {
		return 0, err
	}
	var said strings.Builder
	cmd := exec.CommandContext(ctx, "python3", "-c", saver, filepath.Join(s.inputs, saved.name), filepath.Join(s.folders[0], saved.name), then)
	input, err := cmd.StdinPipe()
	if cmd.Stdout, cmd.Stderr = &said, os.Stderr; err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return 0, err
	}
	arrived, err := s.lastArrival(ctx, saved, 0)
	if err := errors.Join(err, input.Close(), cmd.Wait()); err != nil {
		return 0, err
	}
	closing, err := strconv.ParseInt(strings.TrimSpace(said.String()), 10, 64)
	return arrived.Sub(time.Unix(0, closing)), err
}
