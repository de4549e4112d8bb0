package agent

import (
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"vouch/test/independent/record"
)

// outcome answers a job.
type outcome struct {
	Save record.Save // zero if nothing was written
	Err  string
}

// Program does the jobs on descriptor 3. Each program is a process of its
// own, because Vouch takes a save's parent from what its process read, and so
// that it can be killed. On any failure it dies by a signal: half a file that is
// closed normally counts as a save. Jobs do not come on standard input: the agent
// reads every file, so whatever it fed would rightly be marked with any of them.
func Program(recordFile, node string) error {
	rec, err := record.Open(recordFile, node)
	if err != nil {
		return err
	}
	app, jobs, outcomes := application{rec: rec, id: rand.Uint64()}, json.NewDecoder(os.NewFile(3, "jobs")), json.NewEncoder(os.Stdout)
	for {
		var job Job
		if err := jobs.Decode(&job); errors.Is(err, io.EOF) {
			rec.Finish(record.Event{Start: time.Now(), Exit: &record.Exit{Program: app.id}}, nil)
			return nil
		} else if err != nil {
			return err
		}
		save, err := app.do(job)
		if err != nil {
			err = errors.Join(outcomes.Encode(outcome{save, err.Error()}), unix.Kill(os.Getpid(), unix.SIGKILL))
			time.Sleep(time.Minute)
			runtime.KeepAlive(unfinished)
			return err
		}
		if err := outcomes.Encode(outcome{Save: save}); err != nil {
			return err
		}
	}
}

// program is a running Program.
type program struct {
	cmd      *exec.Cmd
	jobs     io.WriteCloser
	outcomes *json.Decoder
}

// launch panics on failure, which would leave the run without its load.
func (a *agent) launch() *program {
	cmd := exec.Command("/proc/self/exe", "program", a.recordFile(), a.node.Name)
	cmd.Stderr = os.Stderr
	theirs, jobs, inErr := os.Pipe()
	cmd.ExtraFiles = []*os.File{theirs}
	outcomes, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start(), theirs.Close()); err != nil {
		panic(err)
	}
	return &program{cmd, jobs, json.NewDecoder(outcomes)}
}

// do has the program do a job. If that fails, the program is gone.
func (p *program) do(job Job) (record.Save, error) {
	var answer outcome
	err := errors.Join(json.NewEncoder(p.jobs).Encode(job), p.outcomes.Decode(&answer))
	if err != nil || answer.Err != "" {
		p.quit()
		return answer.Save, errors.Join(err, errors.New(answer.Err))
	}
	return answer.Save, nil
}

func (p *program) quit() {
	_ = p.jobs.Close()
	_ = p.cmd.Wait()
}

// once does a job in a program of its own.
func (a *agent) once(job Job) (record.Save, error) {
	p := a.launch()
	defer p.quit()
	return p.do(job)
}
