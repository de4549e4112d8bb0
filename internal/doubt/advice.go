package doubt

import (
	"fmt"

	"vouch/internal/shellword"
	"vouch/internal/wire"
)

// shownIDBytes is as much of an id as a log's table shows.
const shownIDBytes = 6

// Advice says what is doubted of the file at a path, and gives the commands that settle it. Their tag keeps them from acting on any later save.
func Advice(mark *wire.Doubt, path, tag string) string {
	undo := "There is no earlier revision to go back to: save it again, or delete it"
	if len(mark.Before) == wire.IDSize {
		undo = fmt.Sprintf("To undo that, run `vouch restore %s --revision %x --if %s`", shellword.Quote(path), mark.Before[:shownIDBytes], tag)
	}
	return fmt.Sprintf("%s's save is doubted, because %s. %s. To keep it, run `vouch accept %s --if %s`", wire.Author(mark.AuthorUser, mark.Author), Words(mark), undo, shellword.Quote(path), tag)
}
