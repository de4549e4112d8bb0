# Quarantine failed on long names, and JSON mangled odd ones

**Found by** a model testing the commands with odd input.

**How it showed.** `quarantine restore` gave "file name too long" for 80 Chinese characters. For a name that is not UTF-8, `--json` gave a `file` that did not exist, and two files could get one `path`.

**Cause.** The temporary name was the file's plus 20 bytes, and JSON replaces invalid bytes.

**Fix.** The temporary name is short, and is one that every folder ignores, so a restored secret cannot leave under it. An item keeps its extension only if that is UTF-8. The one function that prints JSON adds `FIELD_base64` beside any string that is not.

**Cost.** The fields of a listing that has such a name come in alphabetical order.

**Tests.** `TestAnItemIsRestoredUnderTheLongestName`, `TestAnItemsFileHasANameThatJSONCanHold`, `TestJSONGivesTheExactBytesOfNamesThatAreNotUTF8`.
