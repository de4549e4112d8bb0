# The console went by old names, and other slips

- **Who found it:** a tester, a model, in a browser.
- **Names:** Remove, on a folder's or a group's old page, took a grant from whoever had the name by then. Those forms now carry the member's id, like the rest. The overview kept folders' first names for good, so an alarm could link to a namesake. It now asks in each survey, and leaves deleted folders out.
- **Double clicks** dropped the first answer, which may hold a token that is shown once. A page now sends one change. Remembering each answer in the console was rejected: it would keep tokens in memory, for anyone with the form.
- **Smaller ones:** a bad device name was called an outage; the search for devices minded case; silent gateways counted as 0 B; a time was refused as the page shows it; held files had to be ticked one by one; and Rewind was off a phone's screen.
- **Cost:** a folder's page asks once for each of its 100 members, and a search twice for each letter.
- **Tests:** `TestTheConsoleFollowsNoNameThatHasPassedOn`, `TestTheConsoleTakesWhatPeopleTypeAndClick`.
