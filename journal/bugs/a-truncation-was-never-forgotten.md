# A client could not stop after an interrupted truncation

**Seen:** six of eight runs of 200 cuts through a share ended with a device that never exited. `loop.close` was waiting for `freeIfKilled`, which was watching a request that had long been answered.

**Cause:** `loop.answer` copied the request's header, and asked `mayFetch` about the copy. For SETATTR that reads the flags after the header, which the copy lacks.
So every truncation stayed among the unanswered requests, on any device. That leaked a little memory, and an interrupt for one was watched for ever.

**Fix:** ask about the request itself. `TestAnAnsweredTruncationIsForgotten` fails without that.

**Wrong guess:** an `smbd` that had missed its listener's signal. The process list would have said otherwise at once.
