package order

// InTheWay returns the file that has to step aside if one waits in a circle, or zero.
// waitOf gives the file that another waits for, if any, and whether that has the name that it needs. At most so many wait.
func InTheWay(file uint64, waiting int, waitOf func(file uint64) (blocker uint64, byName bool)) (inTheWay uint64) {
	for at := file; waiting > 0 && at != 0; waiting-- {
		blocker, byName := waitOf(at)
		if at = blocker; byName {
			inTheWay = blocker
		}
		if at == file {
			return inTheWay
		}
	}
	return 0
}
