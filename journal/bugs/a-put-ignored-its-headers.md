# An upload ignored headers that change its meaning

The web app read none of `Content-Range`, `Content-Encoding`, `If-Match` and `If-None-Match` on a PUT. So a resumed `curl -C - -T` would save a tail as the file (RFC 9110, 14.5 and 13.1).
The app's own script sends none of them. They are now refused. Test: `TestAnUploadIsAWholeFileAsItIs`.
