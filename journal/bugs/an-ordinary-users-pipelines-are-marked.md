# An ordinary user's healthy pipelines are marked

- **Who found it:** a tester, a model. Of 20 healthy pipelines that shortened their file, root's client marked none and a user's 13. `vouch doctor` said nothing.
- **Cause:** this kernel opens its process connector only to root. A producer that has ended and been collected before its consumer opens the file leaves no other trace, so a healthy one and a killed one look alike.
- **Done:** `doctor` now warns of it, by what the running client has heard.
- **Not fixed.** Dropping the mark would let a killed producer's half file pass in silence. `CAP_NET_ADMIN` on the program would give every user of the machine far more than this needs. A small root service that passes on the exits of a user's own processes would do, and was not tried.
- **Test:** `TestDoctorSaysWhenTheClientCannotHearHowProgramsEnd`.
