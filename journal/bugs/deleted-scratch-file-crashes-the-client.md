# A deleted scratch file that was made from a held one crashed the client

**Found by** the tests of databases, once more saves counted as made from a held file. No release had it.

**How it showed.** The client panicked as a program closed a file that it had written while reading a held one, and had already deleted.

**Cause.** The rule asked whether the file's entry is ignored, and it had none.

**Fix.** It asks for a name that syncs, of which such a file has none.

**Cost.** None.

**Test.** `TestAScratchFileThatIsMadeFromAHeldOneMayBeDeletedWhileItIsOpen`.
