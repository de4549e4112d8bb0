# Downloads at the edges of HTTP

Each came of leaving a case to the standard library.

| Showed as | Cause | Fix |
|---|---|---|
| An empty file's download was not in the activity log | It is logged at the first write, and `ServeContent` makes none | Logged without one |
| Chromium saved `p%20q.txt` as `p q.txt`, and a name with an accent had no form that curl reads | `mime.FormatMediaType` gives one form, by the rules of mail | Both forms, as RFC 6266 advises |
| A range that ends past 2^63 got 416 | `ServeContent` takes it for malformed | Such numbers are capped first |
