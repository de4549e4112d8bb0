# A cut gzip in reserved room kept later saves back for minutes

**Found by** a tester, a model, as a check that spun. The full test run then found that it had become worse.

**How it showed.** A download of 16 GiB broke off after 1 MiB, and the rest was a hole. At first the stump spread unmarked while its check ran. Since `32455e4c` no timer lets such a save leave, so every later save of the folder waited behind the check, and the script ended with "the later save did not arrive".

**Cause.** Zeros are deflate's shortest code. The check inflated the whole hole, to terabytes.

**Fix.** What is deflated ends at 512 KiB of zeros: zlib's largest block of them is 16 KiB, and a stored one 64 KiB. That covers gzip and PSD, and a hole in the middle too. The stump is held within a second.

**Test.** `TestAGzipInReservedRoomIsCutWhereItsHoleBegins`, its healthy twin `TestAGzipOfZerosHasNoHole`, and `contracts/cut-gzip-in-reserved-room-spins-and-stalls-wait`.
