package issues

// fixed lists the scripts that must find Vouch right.
var fixed = []string{}
