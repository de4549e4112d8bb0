package habits

import (
	"slices"
	"strings"
)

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

// Answers reports such a code, of a program that runs one of its verbs.
func Answers(name, verb string, code int) bool {
	const maxConflicts = 127
	return slices.Contains(answers[name], code) || verb == "merge-file" && code <= maxConflicts
}
