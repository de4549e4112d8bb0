package held

import "vouch/internal/device/rules/finished"

// Spanned is the verdict on what is written through a file that was open while the client restarted.
// What the last client knew of its programs is gone, and nobody watched them in between.
var Spanned = finished.Verdict{Outcome: finished.Doubtful, Reason: "the client restarted while it was being written"}
