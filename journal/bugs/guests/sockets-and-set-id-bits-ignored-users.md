# Sockets and set-ID bits ignored users

**Found by** a tester (a model), in the cases `any-user-connects-to-a-private-socket` and `chown-makes-a-users-program-setuid-root`.

**Cause.** Two of Linux's rules were missing.

**Fix.** To connect or send to a socket's file needs the right to write it. `chown` clears the set-ID bits, and so does any change of content by a user other than root.
Two neighbouring rules were missing too: only a member of a file's group sets its set-group-ID bit, and to move a folder elsewhere needs the right to write it.

**Cost.** A write by a user other than root reads the file's inode once more.

**Test.** `AsOnLinux.ASocketsPermissionsKeepUsersOut` and `AChangedFileLosesItsSetIdBits`.
