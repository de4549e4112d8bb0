# A finished mapped save was taken back when a bystander was killed

**Found by** a model testing a device's integrity.

**How it showed.** A viewer that only had the file open for writing was ended, and another program's edit went to quarantine.

**Cause.** Mapped pages name no program, so every such opener was credited with them, and each counted as the sole writer.

**Fix.** With several openers the kill is doubt, so the edit stays in place, held.

**Cost.** It still needs `accept`: the kernel does not say whose stores they were.

**Test.** "another may have stored" in `TestJudge`.
