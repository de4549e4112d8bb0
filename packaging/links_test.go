package packaging

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var (
	code        = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^):\s]+)\)`) // One with a colon leaves the tree.
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchor = regexp.MustCompile(`\]\([^)]*\)|[^\pL\pN _-]`)
)

// brokenLinks lists the links of all pages that lead to no file, or to no heading in it.
func brokenLinks(t *testing.T, tree fs.FS) (broken []string) {
	var pages []string
	require.NoError(t, fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "node_modules"}, entry.Name()) {
			return fs.SkipDir
		}
		if path.Ext(name) == ".md" {
			pages = append(pages, name)
		}
		return err
	}))
	require.Contains(t, pages, "README.md")
	for _, page := range pages {
		text, err := fs.ReadFile(tree, page)
		require.NoError(t, err)
		for _, match := range link.FindAllStringSubmatch(code.ReplaceAllString(string(text), ""), -1) {
			file, anchor, _ := strings.Cut(match[1], "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			if _, err := fs.Stat(tree, target); err != nil || anchor != "" && !slices.Contains(anchors(tree, target), anchor) {
				broken = append(broken, fmt.Sprintf("%s: %s", page, match[1]))
			}
		}
	}
	return broken
}

func anchors(tree fs.FS, page string) (all []string) {
	text, _ := fs.ReadFile(tree, page) // A directory has none.
	for _, match := range heading.FindAllStringSubmatch(string(text), -1) {
		all = append(all, strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return all
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	require.Empty(t, strings.Join(brokenLinks(t, os.DirFS("..")), "\n"))
}

func TestABrokenLinkIsFound(t *testing.T) {
	require.Equal(t, []string{"README.md: docs/b.md", "README.md: docs/a.md#gone", "docs/a.md: #top"}, brokenLinks(t, fstest.MapFS{
		"README.md": {Data: []byte("# Top\n[1](docs/a.md#whats-in-it) [2](docs/b.md) [3](docs/a.md#gone) [4](#top) [5](docs) `f[i](x)` [6](https://example.com)")},
		"docs/a.md": {Data: []byte("## What's in `it`?\n[7](../README.md) [8](#top)")},
	}))
}
