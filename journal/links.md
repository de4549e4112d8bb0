# Links: what one names, and when it ends

## A file, not a path

By path, a link would hand out whatever next takes the name: next month's `contract.pdf`, or a file that follows a purge. It would also die when a directory is renamed.
By id it follows what `vouch log` follows, saves by rename included. The cost is that deleting a directory and making it anew needs a new link, which errs on the safe side.

## Whose it is

A link belongs to the device that made it, so revoking a stolen laptop ends the links that its thief made. But signing out of a browser must not break a client's link, so a browser hands its links to its person.

At first a link only paused while its owner lacked the folder. So a freelancer's old links woke up when they were hired again. Now every edit of the control group ends by dropping the links in each folder
that somebody may have lost, if their owners could no longer make them. That is one place for direct grants, groups, lapses and deleted folders. A seeded test plays those in random order.
The right is still asked at each request, and every 2 s of a download, since a grant's time may pass before the command that ends it.

An administrator's list had every address, which one who left would have kept. Links are now stored and removed by a name that is a hash of the secret. A backup still has the secrets, and the files too.

## A folder's policy

| Question | Chosen | Not chosen |
|---|---|---|
| Does a stricter one reach links that exist? | It shortens or ends them, for good | Only new ones: an administrator who turns links off after a leak would have to find each |
| The longest, by default | 365 days | 90 days, like history: a client's review can outlast that, and a folder can be given less |
| Through a restore | It is in the log of decisions, and the latest is repeated | A restriction that devices carry: a restore ends all links anyway, so only new ones are at stake |

## A fixed revision

It works while the revision is retained, even once its file is deleted, as `vouch cat` does. It does not keep the revision past its 90 days: the control group would then have to hold back a shard's collection.

## After a restore

A backup has links that were taken back since. Removals could travel as restrictions, but a folder's members keep only its newest 2,048, so any member could push out a colleague's removal with links.
They would also be decisions that no administrator's command copies beside the backups, which raises an alarm after 3 s. So a restore ends every link: one can be made again, and a leak cannot be undone.

A device's word that the servers have gone back is weaker, since a sick one may give it. Ending every link on it would let one machine break all of a studio's. So earlier links and logins wait while that alarm stands.
An administrator who clears a true one brings back any link that was removed in the lost time.

## Passwords

The sum is PBKDF2, made by whoever adds the link. The form's cookie is a hash of that sum, so any front can check it. At first the salt was the link's secret.
Then a visitor could have made the cookie for each guess, and tried those without meeting the limit. The salt is now random, and never leaves the servers.

Past the limit the right password is refused too, even from the cache that spares each range the slow sum. Otherwise the answer would still tell right from wrong at full speed.
