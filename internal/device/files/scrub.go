package files

import (
	"context"
	"errors"
)

// Scrub checks every stored file against its record, past the page cache, and repairs.
func (c *Core) Scrub(context.Context, Progress) (ScrubReport, error) {
	return ScrubReport{}, errors.ErrUnsupported
}

func (c *Core) scrubLoop() {}
