package folder

import "vouch/internal/wire"

// mostNewsBytes of revisions are kept in a Result. A move or a touch repeats
// all of a file's hashes, so one small command can add gigabytes to the log.
const mostNewsBytes = 32 << 20

// Abridged reports that some of the Commits' revisions lack their content and attributes. Only the log has them whole.
func (r *Result) Abridged() bool { return r.newsBytes > mostNewsBytes }

// announce returns what the result is to keep of a new revision.
func (r *Result) announce(added *wire.Revision, size int) *wire.Revision {
	if r.newsBytes += size; !r.Abridged() {
		return added
	}
	content, attributes := added.Content, added.Attributes
	added.Content, added.Attributes = nil, nil
	defer func() { added.Content, added.Attributes = content, attributes }()
	return added.CloneVT()
}
