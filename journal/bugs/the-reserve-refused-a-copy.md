# The reserve refused a copy that needed no room

**Found by** a tester, a model.

**How it showed.** In a folder that the reserve had stopped, a copy of a stored file never left, nor the deletion behind it.

**Cause.** The gateway refused the question of which blocks are missing, before it had looked.

**Fix.** It refuses only if some are.

**Cost.** Each retry of a stopped folder's save looks up to 256 blocks up. It still stores none.

**Test.** `pressure/copy-that-needs-no-room-is-refused-in-the-reserve`.
