keel_guest(spinner guests/spinner.c)
