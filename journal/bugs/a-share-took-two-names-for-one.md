# A share took two names for one

**How it showed.** Saving `i` on a share replaced a colleague's `İ`, and `ß` replaced `ẞ`.

**Cause.** The share matched names by `plan.Fold`, which lowers them. Windows and Samba compare capitals.

**Fix.** A share matches by `plan.Alike`, which needs both to agree. Changing `Fold` was not chosen: its hash is in the keys of every released index, so such names would have gone missing on upgrade.

**Test.** `TestAShareAnswersTruly`.

**Left.** Names with one capital and two lower cases, as `σ` and `ς`, stay two files. Nothing is replaced by that.
