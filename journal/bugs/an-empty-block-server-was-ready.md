# An empty block server said that it was ready

- **Found by:** a model, testing the faults that this journal admits.
- **How it showed:** a server started on an empty disk while its peers were down. `/ready` answered 200, which tells an operator to go on to the next disk.
- **Cause:** silent peers were waited for only if they had said that they owed blocks.
- **Fix:** on a disk that began empty, every peer owes until it says otherwise. A new cluster is the exception: one peer has finished, and had nothing to give.
- **Tests:** `TestAnEmptyServerIsNotReadyWhileItsBlocksMayBeOnlyOnSilentPeers`, `issues/untrue-commands`. Two older tests had an empty store by chance, and now say that theirs was not.
