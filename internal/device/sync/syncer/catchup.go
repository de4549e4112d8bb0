package syncer

import (
	"sync"
	"time"
)

// pagePatience ends a catch-up that has no further page, since an empty last one is not delivered.
const pagePatience = 30 * time.Second

// catchUps knows the folders whose log or list of files is being fetched page by page. News waits behind that.
type catchUps struct {
	mu      sync.Mutex
	folders map[uint64]catchUp
}

type catchUp struct{ began, paged time.Time }

// note hears whether a folder has another page to come.
func (c *catchUps) note(folder uint64, more bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !more {
		delete(c.folders, folder)
		return
	}
	if c.folders == nil {
		c.folders = map[uint64]catchUp{}
	}
	up := c.folders[folder]
	if time.Since(up.paged) > pagePatience {
		up.began = time.Now()
	}
	up.paged = time.Now()
	c.folders[folder] = up
}

// restart follows a new connection, since time spent offline is no lateness.
func (c *catchUps) restart() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.folders)
}

func (c *catchUps) longest() (longest time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, up := range c.folders {
		if time.Since(up.paged) <= pagePatience {
			longest = max(longest, time.Since(up.began))
		}
	}
	return longest
}
