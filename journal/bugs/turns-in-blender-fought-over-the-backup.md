# Taking turns in Blender made marks and conflict copies

- **Who found it:** a model that played a studio's day.
- **How it showed:** each save moves `scene.blend` to `scene.blend1`. The second person's was marked for replacing a backup unread, and the third turn made a conflict copy of it.
- **Cause:** the backup counted as a colleague's work of its own.
- **Fix:** a program that has read a file may move it over one whose name begins with the same, and which holds exactly what sync has replaced there. It may delete that first, as Blender does, if its next save is ready beside it. An edited backup is protected as before.
- **What failed:** letting it destroy such a file in any way. A tester found that a stale `config.prod` then replaced a colleague's copy of `config`.
- **Rejected:** going by the name alone, since `notes.txt.old` may have been edited.
- **Still needless:** a device that never showed the backup's bytes under the first name behaves as before. Replaced revisions are [notes](a-restart-forgets-reads-and-searches.md), so only a restart of the machine forgets them.
- **Tests:** `TestTakingTurnsReplacesAColleaguesBackupButNotTheirEditOfIt`, `issues/needless-holds`.
- **For a restart:** `TestTakingTurnsOutlastsARestart`.
