// Package habits is all that a device knows of programs by their names. The rules ask for a habit, and never for a name.
package habits

import "strings"

// Habit is a way in which some programs behave.
type Habit uint64

// The habits.
const (
	// IsShell has the exit code of its last command, which says nothing of a redirection that it has closed.
	IsShell Habit = 1 << iota
	// ForksFirst is a shell that leaves a lone command's redirection to its child.
	ForksFirst
	// Interprets is told from its other runs only by its arguments.
	Interprets
	// HasApplets is many programs, and runs the one that it is called as.
	HasApplets
	// HidesName gives its first thread a name that is not the program's.
	HidesName
	// Wraps stays while the command that it was given runs, and hands that its own input and output.
	Wraps
	// RunsSteps has the output and the exit code of the commands that it runs, and is no shell.
	RunsSteps
	// Builds has the log of the commands that it runs for its output.
	Builds
	// IsCompiled is never a script, so a script of its name is only a namesake.
	IsCompiled

	// KeepsHistory is version control: it keeps what it replaces or deletes.
	KeepsHistory
	// IsGit and IsMercurial have command lines that Verb understands.
	IsGit
	IsMercurial
	// Views has the text that it reads for its output.
	Views
	// Summarises has none of that text in its output.
	Summarises
	// ShowsText is started by a person in order to see a file's text.
	ShowsText
	// BacksUp is an editor that may copy a file just before it saves that.
	BacksUp
	// Copies writes what it reads to a file that it names.
	Copies
	// WritesLastOperand copies from its other operands.
	WritesLastOperand
	// TakesTarget writes to the directory after -t instead.
	TakesTarget
	// Compares also reads what it is about to replace, and keeps nothing of that.
	Compares
	// CopiesWhole makes a file of another.
	CopiesWhole
	// PassesBytes makes none afresh.
	PassesBytes

	// BringsTrees copies or unpacks whole directories, in an order of its own.
	BringsTrees
	// ClearsItsWay deletes a file just before it makes another of that name.
	ClearsItsWay
	// DeletesWhenDone deletes a file only once what it has made of that is whole.
	DeletesWhenDone
	// Archives has the files that it reads for its output, and may be told to delete them.
	Archives
	// Splits makes many files of its input, so its producer's end says nothing of the earlier ones.
	Splits
	// Soaks opens its file only once its producer has ended.
	Soaks

	// AnswersInWords has its answer's code for not having run at all too, and then writes nothing.
	AnswersInWords
	// OnlyAsks is run by scripts for its exit code.
	OnlyAsks
	// Compiles writes its list of dependencies even if it fails.
	Compiles
	// StopsReading ends a pipeline early on purpose, which makes the earlier programs fail.
	StopsReading
	// KeepsStumps renames half a file into place when it is cut off, to resume from.
	KeepsStumps
	// ForksItsWriter has a child write its output.
	ForksItsWriter
	// SyncsStumps calls fsync after an error too, if it was told to.
	SyncsStumps
	// ReportsProgress does so if it is given status=progress.
	ReportsProgress
	// Retries closes half a file and sleeps before it tries again. It dates one that is whole.
	Retries
	// KeepsControlFile writes one as it gives up, which is no other work.
	KeepsControlFile
	// Lingers may seem to rest before it ends, since it sleeps or works on other threads.
	Lingers
	// ClaimsNames makes an empty file, so that others leave that name to it, and then computes.
	ClaimsNames
	// LimitsTime stops the command that it was given, and then exits with TimeIsUp.
	LimitsTime
	// RunsUntilStopped has no output that is whole only at an end of its own, whatever its options.
	RunsUntilStopped
	// Follows does so if it is told to follow a file.
	Follows
)

// TimeIsUp is an exit code.
const TimeIsUp = 124

const (
	viewers           = "cat less more bat batcat nl"
	editorsThatBackUp = "vi vim gvi gvim nvi nvim nano"
)

// table lists the programs that have each habit.
var table = map[Habit]string{
	IsShell:    "sh ash bash dash fish ksh ksh93 mksh tcsh zsh",
	ForksFirst: "bash zsh",
	Interprets: "python pypy node nodejs perl ruby php",
	HasApplets: "busybox toybox",
	HidesName:  "MainThread",
	Wraps:      "timeout xargs find time flock sudo doas",
	RunsSteps:  "xargs",
	Builds:     "make gmake ninja cmake ctest cargo mvn gradle tox nox pytest prove",
	IsCompiled: "diff cmp git patch merge expr grep rg ag jq tidy go make tar unzip gzip xz rsync",

	KeepsHistory:      "git git-lfs svn p4 jj fossil",
	IsGit:             "git git-upload-pack",
	IsMercurial:       "hg",
	Views:             viewers,
	Summarises:        "wc md5sum sha1sum sha224sum sha256sum sha384sum sha512sum b2sum b3sum xxhsum cksum sum file cmp identify ffprobe",
	ShowsText:         viewers + " " + editorsThatBackUp + " view vimdiff micro hx kak joe mcedit diff sdiff colordiff meld",
	BacksUp:           editorsThatBackUp,
	Copies:            "cp mv install rsync scp dd sort tar bsdtar zip 7z 7za 7zz convert magick ffmpeg",
	WritesLastOperand: "cp mv install rsync convert magick ffmpeg",
	TakesTarget:       "cp mv install",
	Compares:          "rsync",
	CopiesWhole:       "cp mv",
	PassesBytes:       "cat dd tee cp mv",

	BringsTrees:     "tar gtar bsdtar unzip unrar unar 7z 7za 7zz cpio pax cp mv rsync scp git hg svn",
	ClearsItsWay:    "install cp mv tar gtar bsdtar unzip cpio 7z 7za 7zz",
	DeletesWhenDone: "mv gzip gunzip pigz unpigz bzip2 bunzip2 xz unxz lzma unlzma zstd unzstd lz4 brotli",
	Archives:        "tar gtar bsdtar zip",
	Splits:          "tar bsdtar cpio pax split csplit",
	Soaks:           "sponge",

	AnswersInWords:   "go cargo make gmake ninja meson mvn gradle gradlew git",
	OnlyAsks:         "test [ false which tty mountpoint getent pidof",
	Compiles:         "cc1 cc1plus clang clang++ rustc",
	StopsReading:     "head",
	KeepsStumps:      "rsync",
	ForksItsWriter:   "tar",
	SyncsStumps:      "dd",
	ReportsProgress:  "dd",
	Retries:          "wget",
	KeepsControlFile: "aria2c",
	Lingers:          "java node nodejs deno bun dotnet mono",
	ClaimsNames:      "blender",
	LimitsTime:       "timeout",
	RunsUntilStopped: "sleep",
	Follows:          "tail journalctl",
}

var byName = func() map[string]Habit {
	all := map[string]Habit{}
	for habit, names := range table {
		for name := range strings.FieldsSeq(names) {
			all[name] |= habit
		}
	}
	return all
}()

// ofVariants are the habits of programs that are installed under several names, as python3.13, vim.basic and emacs-gtk are.
const ofVariants = Interprets | ShowsText | BacksUp

// Of reports whether the program of a name has the habit.
func (h Habit) Of(name string) bool {
	if byName[name]&h != 0 || h&ofVariants == 0 {
		return byName[name]&h != 0
	} else if h == Interprets {
		return byName[strings.TrimRight(name, "0123456789.")]&h != 0
	}
	editor, _, _ := strings.Cut(name, ".")
	return byName[editor]&BacksUp != 0 || h == ShowsText && strings.HasPrefix(name, "emacs")
}
