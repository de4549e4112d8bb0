# A laptop that had moved to a far link stayed on silent gateways

**Found by** a model checking its record of clients' requests under faults.

**How it showed.** A client started on a LAN, and its round trip became 600 ms. From the fifth paused gateway on, every other acknowledged save reached it after 10 to 13 s. It also took the link for narrow, with only 1-byte files to carry.

**Cause.** Greetings were judged against the quickest ever seen, so each counted as congestion, and nothing ended that. And the padding that warms a connection takes four round trips or more, in which an empty request waited over the 2 s that mean a narrow link.

**Fix.** Greetings that stay evenly slow for 30 s become the link's own pace. The empty request gets six of the connection's best round trips, between 2 and 4 s.

**Tried.** Five round trips still took one device in three for narrow. Six took none of nine.

**Rejected.** Ageing the quickest greeting: it is hours old when congestion begins, so the first slow one would replace it. Subtracting the kernel's round trip: a full queue raises that too, and a satellite's TCP proxy hides it.

**Cost.** Under congestion that is long and even, a device grows eager again, at most once in 30 s. A link that is both far and narrow is noticed up to 2 s later.

**Tests.** `TestOnlyGreetingsThatStayEvenlySlowAreTheLinksOwnPace`, and `TestAFarLinkHasTimeToOpenItsWindow`, which checks only the rule. In the tester's script the latest save went from 11.4 s to 3.8 s.
