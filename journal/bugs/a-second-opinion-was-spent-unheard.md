# A second opinion was spent unheard

- **How it showed:** in 1 of 13 runs of a tester's script, on a crowded machine, two devices took 43 and 51 s over a save of 900 KB. They had left a gateway that sent them 100 KB/s, and gone back to it while the sound one restarted.
- **Cause:** a device on a narrow link tries one other gateway once a download has taken 2 s, and then believes that its own link is slow. That try counted as soon as it began. Its list also ended with the slow gateway, which won the race if the sound one took over half a second to greet. So the device stayed for good.
- **Forced:** the script, with the sound gateway cut off from the readers for the first 4 s of the save. That run's logs were not kept, so this is a cause that gives the same picture, and no proof that it was that run's.
- **Fix:** the opinion counts once another gateway has given it. Until then a late download asks again every 2 s, at the pace of all handshakes. A connection that already carries no content is not replaced by one to the same gateway, which only began its downloads again.
- **Cost:** a device on a thin link that can reach only one of its gateways dials the others while it downloads, at most once in about 10 s if they answer.
- **Test:** `TestASlowGatewayIsLeftThoughTheOtherCouldNotBeHadAtFirst`. Without the fix three of its four cases fail.

| The slowest reader, in seconds | Before | After |
|---|---|---|
| The script as it is, 20 runs at a load of 20 to 300 | 2.2 to 3.3 | |
| Forced, three runs each, side by side | 28.9, 29.3, 29.6 | 4.6, 5.2, 4.6 |

## Still open

The link is cleared by a download of 512 KiB within 250 ms, or by a minute with no slow one. If the second gateway turns slow before that, the device takes two slow gateways for its own link, and stays.
The script's variant for that passed in two runs, since its save cleared the link. `TestASecondGatewayIsLeftIfItTurnsSlowBeforeTheLinkIsCleared` is marked for one that does not.

| Weighed | Why not |
|---|---|
| An opinion lasts a minute | A device on a thin link would change gateways every minute, and drop what was on its way |
| Any fairly quick download reopens the question | In an overload, where quick and slow ones alternate, a crowd would move more often. That needs a fleet to judge |
