# An ordinary user's healthy pipelines are marked

- **Who found it:** a tester, a model. Of 20 healthy pipelines that shortened their file, root's client marked none and a user's 13. `vouch doctor` said nothing.
- **Cause:** this kernel opens its process connector only to root. A producer that has ended and been collected before its consumer opens the file leaves no other trace, so a healthy one and a killed one look alike.
- **Fix:** the package has a service, started by its socket, that opens a connector, passes it to the client and ends. It reads nothing from its caller. `doctor` warns if the client has none.
- **At first** every user could then hear the process ids and exit codes of all, on the ground that Linux 6.6 allows that. But the service is only used where the kernel has refused, and a sandboxed service that is shown no other processes could reach its socket too.
- **Now a user hears only of their own.** An event names no user, but a socket's filter runs in the process that forks or exits. The service attaches one in eBPF that compares that process's real user with the borrower's, and locks it. If the kernel refuses that filter, nothing is lent. So it stays on by default: it tells a user nothing of anybody else, and spares [about 1 in 140 files a mark](../healthy-work.md).
- **Cost:** the service has `CAP_BPF` too. A mount with `allow_other` is marked as if it had no connector. A producer under `sudo` that fails and is collected before its consumer opens the file goes unheard.
- **Under systemd 252,** as process 1 of its own namespaces with only these two units, the socket started the service with its dynamic user and capabilities. Three borrowers each heard their own child and not root's, and could not remove the filter. The connector takes no subscription from another pid namespace, so there the events came because other clients on the machine had subscribed. The package's install script and a real boot were not tried.
- **Rejected:** dropping the mark, which would let a killed producer's half file pass in silence. `CAP_NET_ADMIN` on the program, which gives far more. A relay of a user's own exits, whose news would come after the shell's next step.
- **Left:** a client that was not installed from the package. Only Linux 7.3 was tried: an older kernel may refuse the filter.
- **Tests:** `TestALentConnectorTellsOnlyOfItsOwnUsersProcesses`, `TestAClientThatIsLentTheConnectorTellsQuickPipelinesApart`, `TestDoctorSaysWhenTheClientCannotHearHowProgramsEnd`.

## No limit after all

A killed producer under `sudo` had been listed as a limit, like one that ended well. That proof does not hold: the last release marks both, and the client hears the producer's fork and never its exit.
It is a row again, and `TestAClientThatIsLentTheConnectorDoubtsAnotherUsersKilledProducer` shows it on a real mount.

A fix would have the client hear every exit, where it now asks only for failures, and doubt a sibling whose exit never came. An exit is announced after its parent may have collected it, and an earlier `sudo` in the same script is such a sibling too.
Both would mark healthy pipelines in the usual installation, which the lent connector is there to end, so it was not built.
`TestAClientThatIsLentNoConnectorMarksNoHealthyPipeline` is marked for a client that is not from the package.
