# A member's zeros passed for a tar's end

Any tar that ended in two blocks of zeros was whole, though cuts fall on block boundaries and programs, disk images and silence have many zeros.
The members are now walked first. Test: `TestAMembersZerosDoNotCloseATar`.

At first the zeros were still trusted after 64 members, since each costs a read, and opens on the mount wait for the check. Such a check is now put off, as for a large gzip.
Trying that by every way to replace a file found one that skipped any check which is put off, a gzip's too:

| Route | Now | Test |
|---|---|---|
| A colleague's cut file, renamed over a whole one, was only marked | Marked content is checked when it replaces a file | `TestATarThatIsCutInALateMembersZerosIsHeld` |

Checking only a colleague's file that was marked missed one whose author's check had yet to end. Now any colleague's content that replaces a file is checked.

