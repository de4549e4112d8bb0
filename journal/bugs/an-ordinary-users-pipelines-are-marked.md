# An ordinary user's healthy pipelines are marked

- **Who found it:** a tester, a model. Of 20 healthy pipelines that shortened their file, root's client marked none and a user's 13. `vouch doctor` said nothing.
- **Cause:** this kernel opens its process connector only to root. A producer that has ended and been collected before its consumer opens the file leaves no other trace, so a healthy one and a killed one look alike.
- **Fix:** the package has a service, started by its socket, that opens a connector, passes it to the client and ends. It reads nothing from its caller. `doctor` warns if the client has none.
- **Cost:** every user can then hear the process ids and exit codes of all, as on any stock kernel from Linux 6.6 on. The service refuses where `/proc` hides other users' processes.
- **Rejected:** dropping the mark, which would let a killed producer's half file pass in silence. `CAP_NET_ADMIN` on the program, which gives far more. A relay of a user's own exits, whose news would come after the shell's next step.
- **Left:** a client that was not installed from the package. The units have not run under systemd: the test starts the service as they would.
- **Tests:** `TestAClientThatIsLentTheConnectorTellsQuickPipelinesApart`, `TestDoctorSaysWhenTheClientCannotHearHowProgramsEnd`.
