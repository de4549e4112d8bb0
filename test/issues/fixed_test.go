package issues

// fixed lists the scripts that must find Vouch right.
var fixed = []string{
	"offline-takes-file-away",
	"founders-empty-fork-lets-collection-erase-every-block",
	"founders-old-machine-acknowledges-saves-and-erases-them",
	"sole-server-that-restarts-waits-for-servers-never-started",
	"copied-state-runs-twice-unnoticed",
	"purge-after-a-recover-that-lost-nothing-is-undone",
	"two-disks-rolled-back-are-noticed",
	"cold-backup-is-served",
	"marker-shows-before-a-database-being-read",
}
