# Logins were counted as machines

- **Found by:** signing one person in 25 times on a demo.
- **Showed as:** "21 enrolled, 21 connected" with two machines, and 26 more rows in `device list`.
- **Cause:** a login is a device, and nothing that counts or lists devices knew.
- **Fix:** both counts leave logins out. Lists show one if it has a problem, or when asked, so a braked or frozen login is as plain as before.
- **Left:** a gateway's `devices` gauge is about its load, and includes them.
