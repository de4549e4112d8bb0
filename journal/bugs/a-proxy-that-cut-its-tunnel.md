# A proxy that cut its tunnel kept a device offline

**Found by** a model tester.

**How it showed.** A proxy answered CONNECT with 200, and then cut the connection. The open, direct way was never tried, and `doctor` named no proxy.

**Cause.** The 200 counted as success.

**Fix.** A way counts once the TLS greeting has succeeded on it.

**Test.** `issues/proxies`.
