keel_guest(settle settle.cc)
