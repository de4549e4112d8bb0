package check

import (
	"net/http"
	"slices"
	"time"

	"vouch/test/independent/content"
)

// lease is how long a change of access may take, by docs/people.md.
const lease = 5 * time.Second

// gave reports whether a visit got a file to its end.
func (e *event) gave() bool { return e.Visit.Status == http.StatusOK && e.Err == "" }

func (c *checker) checkVisits() {
	earlier := map[string]*event{} // by link, which has one visitor
	for _, e := range c.visits {
		visit := e.Visit
		if !visit.Ended.IsZero() && e.Start.Sub(visit.Ended) > lease+c.skew {
			c.demand(LinkEnds, visit.Status != http.StatusOK, "%v ended at %v", e, visit.Ended)
		}
		if (visit.Ending.IsZero() || e.End.Add(c.skew).Before(visit.Ending)) && c.undisturbed(e, e.Start.Add(-promised)) {
			c.demand(LinkAnswers, e.gave() || visit.Status == http.StatusNotFound && c.deletedBy(visit.Path, e.End), "%v", e)
		}
		if !e.gave() {
			continue
		}
		holders := c.holders(visit.Path, visit.Shape)
		if c.demand(LinkWhole, len(holders) > 0, "%v is no revision of that file", e); len(holders) == 0 {
			continue
		}
		c.demand(LinkNewest, slices.ContainsFunc(holders, func(r *revision) bool {
			return r.child == nil || !c.acknowledged[r.child].Add(c.skew).Before(e.Start)
		}), "%v is older than %v", e, holders[len(holders)-1].child)
		if last := earlier[visit.Link]; last != nil {
			c.demand(LinkNewest, c.origin[last.Visit.Shape].position <= c.origin[visit.Shape].position, "%v follows %v", e, last)
		}
		earlier[visit.Link] = e
	}
}

// holders lists the revisions with these bytes whose file has had that name. A link follows its file,
// and never a backup or a conflict copy that began as a file of its own.
func (h *history) holders(name string, shape content.Shape) (found []*revision) {
	for _, r := range h.log {
		if r.Deleted || r.shape != shape {
			continue
		}
		named := r
		for named != nil && named.name != name {
			named = named.parent
		}
		if named != nil {
			found = append(found, r)
		}
	}
	return found
}

// deletedBy reports whether a file had left name by t.
func (c *checker) deletedBy(name string, t time.Time) bool {
	return slices.ContainsFunc(c.states(name)[1:], func(s state) bool {
		return s.shape == content.Absent && s.revision.Time.Before(t.Add(c.skew))
	})
}
