package finished

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"vouch/internal/device/timings"
)

// Command is what a program runs. It is zero if that is hidden.
type Command struct {
	Name          string // As a person knows it: a script's, and not its interpreter's.
	Executable    string // The last part of the path.
	Verb          string // Which of its commands it runs, if it is git.
	ShowsProgress bool   // It is dd, and was told to.
	IsOwn         bool   // It is a script that lies where no tool is installed.
}

var shells = strings.Fields("sh ash bash dash fish ksh ksh93 mksh tcsh zsh")

// IsShell reports a program whose exit code is that of its last command, and says nothing of a redirection that it has closed.
func (c Command) IsShell() bool { return slices.Contains(shells, c.Executable) }

// RunsSteps reports a program whose output and exit code are those of the commands that it runs.
func (c Command) RunsSteps() bool { return c.IsShell() || c.Name == "xargs" }

// IsScript reports a program whose children are steps of one job, unlike those of a desktop.
func (c Command) IsScript() bool { return c.RunsSteps() || c.builds() || IsInterpreter(c.Executable) }

// IsInterpreter reports a program that only its arguments tell from others.
func IsInterpreter(name string) bool {
	return slices.Contains([]string{"python", "pypy", "node", "nodejs", "perl", "ruby", "php"}, strings.TrimRight(name, "0123456789."))
}

var inlineCode = regexp.MustCompile(`^-[a-zA-Z]*[ceEr]$`)

// ScriptOf names what an interpreter or a shell was told to run, or returns nothing for code that is among its arguments.
func ScriptOf(arguments []string) (name string, isOwn bool) {
	for i, word := range arguments {
		switch {
		case i == 0:
		case word == "-m" && i+1 < len(arguments):
			return arguments[i+1], false
		case inlineCode.MatchString(word):
			return "", false
		case word == "" || strings.HasPrefix(word, "-"):
		case strings.Contains(word, "node_modules/"): // Only there is an installed tool run by a name with an extension.
			return strings.TrimSuffix(path.Base(word), path.Ext(word)), false
		default:
			return path.Base(word), !installed.MatchString(word)
		}
	}
	return "", false
}

// installed has the places that packages put their commands in. Gradle's script belongs in each project.
var installed = regexp.MustCompile(`^/usr/|(^|/)(s?bin|libexec|exe|shims)/|(^|/)gradlew$`)

// answers has the exit codes that programs document as the result of work which they took to its end.
var answers = map[string][]int{}

func init() {
	upTo := func(last int) (codes []int) {
		for code := 1; code <= last; code++ {
			codes = append(codes, code)
		}
		return codes
	}
	for names, codes := range map[string][]int{
		// There are differences, conflicts or no matches.
		"diff diff3 sdiff cmp colordiff wdiff zdiff zcmp git patch merge expr":               {1},
		"grep egrep fgrep zgrep bzgrep xzgrep zstdgrep rg ag ack pgrep jq":                   {1},
		"md5sum sha1sum sha224sum sha256sum sha384sum sha512sum b2sum shasum cksum":          {1},
		"shellcheck flake8 pycodestyle pyflakes pydocstyle ruff mypy pyright black isort":    {1},
		"bandit eslint prettier biome rubocop golangci-lint staticcheck hadolint clang-tidy": {1},
		"markdownlint pre-commit rustfmt shfmt tidy pdflatex xelatex lualatex pdftex":        {1},
		"pytest py.test unittest tox nox jest vitest rspec prove bats phpunit ninja":         {1},
		"go mvn gradle gradlew meson":    {1},
		"yamllint luacheck tsc phpcbf":   {1, 2},
		"stylelint make gmake":           {2},
		"ctest":                          {8},
		"codespell":                      {65},
		"cargo":                          {101},
		"pylint":                         upTo(31),  // A mask.
		"mocha robot":                    upTo(127), // A count.
		"xargs":                          {123},     // One of its commands failed, and is judged by itself.
		"tar unzip 7z 7za":               {1},       // A warning.
		"gzip gunzip zcat xz unxz xzcat": {2},       // The same.
		"sshd sshd-session":              {255},     // However its client leaves.
		"rsync":                          {24},      // Some source vanished.
	} {
		for name := range strings.FieldsSeq(names) {
			answers[name] = codes
		}
	}
}

// compiled are the tools that are never scripts, and whose names a person's own script may have.
var compiled = strings.Fields("diff cmp git patch merge expr grep rg ag jq tidy go make tar unzip gzip xz rsync")

// tool is its name, unless it is only a namesake.
func (c Command) tool() string {
	if c.IsOwn || slices.Contains(compiled, c.Name) && (IsInterpreter(c.Executable) || c.IsShell()) {
		return ""
	}
	return c.Name
}

func (c Command) answers(code int) bool {
	const maxConflicts = 127
	return slices.Contains(answers[c.tool()], code) || c.Verb == "merge-file" && code <= maxConflicts
}

// Copies reports a program that makes no bytes afresh.
func (c Command) Copies() bool { return c.tool() == "cp" || c.tool() == "mv" }

// answersInWords reports a program that has the same code for not having run at all, and then writes nothing.
func (c Command) answersInWords() bool {
	return slices.Contains(strings.Fields("go cargo make gmake ninja meson mvn gradle gradlew git"), c.tool())
}

// builds reports a program whose output is the log of the commands that it runs.
func (c Command) builds() bool {
	return slices.Contains([]string{"make", "gmake", "ninja", "cmake", "ctest", "cargo", "mvn", "gradle", "tox", "nox", "pytest", "prove"}, c.tool())
}

// relays reports a program whose failure may be that of any command which it ran, and whose output it passed on.
func (c Command) relays() bool { return c.answersInWords() && c.tool() != "git" }

// onlyAsks reports a program that scripts run for its exit code.
func (c Command) onlyAsks() bool {
	return slices.Contains(strings.Fields("test [ false which tty mountpoint getent pidof"), c.Name)
}

func (c Command) compiles() bool {
	return slices.Contains([]string{"cc1", "cc1plus", "clang", "clang++", "rustc"}, c.Name)
}

// stopsReading reports a program that ends a pipeline early on purpose, which makes the earlier ones fail.
func (c Command) stopsReading() bool { return c.Name == "head" }

// keepsStumps reports a program that renames half a file into place when it is cut off, to resume from.
func (c Command) keepsStumps() bool { return c.Name == "rsync" }

func (c Command) forksItsWriter() bool { return c.Name == "tar" }

// syncsStumps reports a program that, if it was told to call fsync, does so after an error too.
func (c Command) syncsStumps() bool { return c.Name == "dd" }

// retries reports a downloader that closes half a file and sleeps for retryPause before it tries again. It dates one that is whole.
func (c Command) retries() bool { return c.Name == "wget" }

// ControlSuffix names the file that aria2c keeps beside one which it has not finished.
const ControlSuffix = ".aria2"

// keepsControlFile reports a downloader that writes one as it gives up, which is no other work.
func (c Command) keepsControlFile() bool { return c.Name == "aria2c" }

// lingers is how long a program that has failed may seem to rest before it ends, since it sleeps or works on other threads.
func (c Command) lingers() time.Duration {
	switch {
	case c.keepsStumps():
		return timings.Fate / 2
	case c.keepsControlFile(), slices.Contains([]string{"java", "node", "nodejs", "deno", "bun", "dotnet", "mono"}, c.Executable):
		return timings.Grace
	}
	return 0
}
