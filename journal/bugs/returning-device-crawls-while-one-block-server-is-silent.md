# Returning device crawls while one block server is silent

- **Case:** With one server out, a connected device reads each revision of up to 1 MiB within 10 s. One of four block servers is silent. A laptop was offline while a colleague saved thirty files of 500 kB, and the folder's history was dropped. Once it connects it asks for each as a patch to the bytes that it has, which the servers no longer keep. The gateway has the new block in hand, and still waits for the silent server to say that it lacks the old one.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** `makePatch` (`internal/gateway/download.go`) has the wanted block, but waits in `readPlain` until every server has denied the base. `splicer.Find` reads its sources likewise. The device has 3 such downloads at a time.
- **Fix:** A read does not wait for one server, or one zone, that has been silent for 3 s once all others have denied the block. It fails as it does when that server refuses connections. `copy-of-an-unsent-file-stalls-while-one-block-server-is-silent` had the same cause.
- **Weighed:** A short time limit for patches' bases alone would miss the other callers, and cut reads on slow links.
- **Test:** Those two scripts.
