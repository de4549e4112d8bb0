# Rules and a new file waited for each other

**Found by** the crossed random test.

**How it showed.** Two devices each made a first `.vouchignore`, and the later one saved a new file and edited its rules again. Its folder never sent anything more.

**Cause.** The new file kept its turn while it waited for the winning rules. Those could be shown only after the edit, which was queued behind that turn.

**Fix.** A file gives up its turn if its rules wait for an op that is held up. It still waits for the rules.

**Rejected.** Judging it by the rules that are here, which sends what the colleague's rule matches.

**Cost.** In that race, changes that were already queued pass the file by one commit.

**Test.** `TestRulesThatLostARaceAndWereEditedHoldUpNothing`.
