// Package cliutil holds what every command shares: exit codes and output.
package cliutil

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"unicode/utf8"

	"github.com/spf13/cobra"
)

type usageError struct{ error }

// Usagef returns an error that makes the command exit 2.
func Usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// ErrOnlyHere makes a command exit 3: it did all that it could, and a person must see to the rest.
var ErrOnlyHere = errors.New("some work is only on this device: see `vouch status`")

// Main runs a command tree and returns the exit code: 0, 1 for a failure, 2 for
// wrong usage, or 3 for ErrOnlyHere. SIGINT and SIGTERM cancel the command's context.
func Main(root *cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	started := false
	root.SilenceErrors, root.SilenceUsage = true, true
	root.InitDefaultCompletionCmd()
	noteStart(root, &started)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		err = errors.New("interrupted")
	}
	fmt.Fprintf(os.Stderr, "%s: %s\n", root.Name(), printable(err.Error()))
	if errors.Is(err, ErrOnlyHere) {
		return 3
	} else if _, wrongUsage := errors.AsType[usageError](err); started && !wrongUsage {
		return 1
	}
	fmt.Fprintf(os.Stderr, "Run '%s --help' for usage.\n", cmd.CommandPath())
	return 2
}

// noteStart tells cobra's own errors, which are all about usage, from a
// command's. It also makes a group of commands refuse to run by itself.
func noteStart(cmd *cobra.Command, started *bool) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			*started = true
			return run(cmd, args)
		}
	} else if cmd.HasSubCommands() {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 {
				return Usagef("unknown command %q for %q", args[0], cmd.CommandPath())
			}
			fmt.Fprintln(os.Stderr, cmd.UsageString())
			return Usagef("name a command")
		}
	}
	for _, child := range cmd.Commands() {
		noteStart(child, started)
	}
}

// JSONFlag adds --json to a command.
func JSONFlag(cmd *cobra.Command) *bool { return cmd.Flags().Bool("json", false, "print JSON") }

// PrintList writes items as a JSON array, or as a table of row's cells.
func PrintList[T any](w io.Writer, asJSON bool, items []T, headings []string, row func(T) []string) error {
	list := NewList(w, asJSON, headings, row)
	return errors.Join(list.Add(items), list.End())
}

// List is PrintList for items that come a page at a time. Each page is printed at once.
type List[T any] struct {
	out      *bufio.Writer
	asJSON   bool
	headings []string
	row      func(T) []string
	widths   []int // They only grow, so that pages line up.
	begun    bool
}

// NewList prints nothing yet.
func NewList[T any](w io.Writer, asJSON bool, headings []string, row func(T) []string) *List[T] {
	return &List[T]{out: bufio.NewWriterSize(w, 64<<10), asJSON: asJSON, headings: headings, row: row, widths: make([]int, len(headings))}
}

// Add prints a page.
func (l *List[T]) Add(items []T) error {
	if !l.asJSON {
		l.addRows(items)
	} else if len(items) > 0 {
		var page bytes.Buffer
		if err := PrintJSON(&page, items); err != nil {
			return err
		}
		if l.begun {
			page.Bytes()[0] = ','
		}
		_, _ = l.out.Write(bytes.TrimSuffix(page.Bytes(), []byte("\n]\n"))) // Flush reports a failure.
		l.begun = true
	}
	return l.out.Flush()
}

func (l *List[T]) addRows(items []T) {
	var rows [][]string
	if !l.begun {
		rows, l.begun = append(rows, slices.Clone(l.headings)), true
	}
	for _, item := range items {
		rows = append(rows, l.row(item))
	}
	for _, cells := range rows {
		for i, cell := range cells {
			cells[i] = Text(cell)
			l.widths[i] = max(l.widths[i], utf8.RuneCountInString(cells[i]))
		}
	}
	for _, cells := range rows {
		last := len(cells) - 1
		for i, cell := range cells[:last] {
			fmt.Fprintf(l.out, "%-*s", l.widths[i]+2, cell)
		}
		fmt.Fprintln(l.out, cells[last])
	}
}

// End completes the list.
func (l *List[T]) End() error {
	switch {
	case !l.asJSON:
		l.addRows(nil)
	case l.begun:
		fmt.Fprintln(l.out, "\n]")
	default:
		fmt.Fprintln(l.out, "[]")
	}
	return l.out.Flush()
}

// Text quotes a name if a terminal would otherwise act on it.
func Text(name string) string {
	if utf8.ValidString(name) && !strings.ContainsFunc(name, func(r rune) bool { return !strconv.IsGraphic(r) }) {
		return name
	}
	return strconv.QuoteToGraphic(name)
}

func printable(message string) string {
	lines := strings.Split(message, "\n")
	for i, line := range lines {
		lines[i] = Text(strings.ReplaceAll(line, "\t", "  "))
	}
	return strings.Join(lines, "\n")
}
