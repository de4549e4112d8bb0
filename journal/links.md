# Links: what one names, and when it ends

## A file, not a path

By path, a link would hand out whatever next takes the name: next month's `contract.pdf`, or a file that follows a purge. It would also die when a directory is renamed.
By id it follows what `vouch log` follows, saves by rename included. The cost is that deleting a directory and making it anew needs a new link, which errs on the safe side.

## Whose it is

A link belongs to the device that made it, so revoking a stolen laptop ends the links that its thief made. But signing out of a browser is a revocation too, and must not break a client's link.
So a browser hands its links to its person first. Whether the owner still has the folder is asked at each request, and every 2 s of a download.

## After a restore

A backup has links that were taken back since. Removals could travel as restrictions, but a folder's members keep only its newest 2,048, so any member could push out a colleague's removal with links.
They would also be decisions that no administrator's command copies beside the backups, which raises an alarm after 3 s. So a restore ends every link: one can be made again, and a leak cannot be undone.

## Passwords

The sum is PBKDF2, made by whoever adds the link. The form's cookie is a hash of that sum, so any front can check it. At first the salt was the link's secret.
Then a visitor could have made the cookie for each guess, and tried those without meeting the limit. The salt is now random, and never leaves the servers.

Past the limit the right password is refused too, even from the cache that spares each range the slow sum. Otherwise the answer would still tell right from wrong at full speed.
