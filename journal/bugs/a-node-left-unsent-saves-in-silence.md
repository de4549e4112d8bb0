# A farm's node left unsent saves in silence

- **Found by:** a model, reading the manual.
- **How it showed:** a node was shut down while a quota or a slow link kept its saves. Nothing told an administrator not to recycle it, and a week later the cluster forgot it.
- **Cause:** a device told the servers only of its held files.
- **Fix:** a node's client, as it stops for good, adds its unsent changes to that list. The alarm, the stay of forgetting and `device clear` are those of held files, so the servers did not change.
- **Weighed:** telling of any save that has waited for a minute would raise the alarm for each large upload. Forgetting no node that vanished would keep every spot machine for ever.
- **No fix is possible** for what a node saves while cut off, or just before its power goes: the servers hear the same from one that saved nothing. Forgetting destroys none of it, and the node sends it if it returns.
- **Test:** `TestANodeThatStopsWithUnsentSavesRaisesAnAlarm`.
