package wire

// NextCommit takes from a rewind's steps as many as fit one commit, and at least one.
func NextCommit(steps []*RewindStep) (ops []*Op, rest []*RewindStep) {
	for size := 0; len(steps) > 0; steps = steps[1:] {
		if ops != nil && (len(ops)+len(steps[0].Ops) > MaxCommitOps || size >= BlockSize) {
			break
		}
		ops, size = append(ops, steps[0].Ops...), size+steps[0].SizeVT()
	}
	return ops, steps
}
