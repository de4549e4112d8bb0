package habits

// BlamesServer reports the code of a downloader that was refused some address, and lost no connection.
func BlamesServer(name string, code int) bool { return name == "wget" && code == 8 }
