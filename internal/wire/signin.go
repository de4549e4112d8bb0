package wire

// EndedSCIMToken stands for the sum of a token whose maker has left. None matches it, and SCIM still says who is a user.
const EndedSCIMToken = "ended"

// HasSCIMToken reports one that works.
func (s *SignIn) HasSCIMToken() bool {
	return len(s.GetScimTokenSum()) > 0 && string(s.ScimTokenSum) != EndedSCIMToken
}
