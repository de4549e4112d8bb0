version: "2"
linters:
  default: standard
  enable: [errorlint, gocritic, misspell, nilnesserr, unconvert, unparam, usestdlibvars, wastedassign]
  settings:
    misspell:
      mode: restricted
  exclusions:
    generated: strict
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
run:
  allow-parallel-runners: true
