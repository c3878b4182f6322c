# Deleting the room for a start took the disk out of service

**Found by** a developer (a model), from reading.

**How it showed.** On XFS, deleting `room-for-start` under a running store counted as the loss of one of its files.

**Cause.** The data folder guards every file that is opened through it. This one holds no data, and its name invites an operator who needs room.

**Fix.** It is opened without that guard, and is set aside again once the volume can spare it.

**Cost.** One `open` at each check of the folder, on XFS.

**Test.** `DirectoryOnXfs.AStoreGoesOnIfItsRoomForAStartIsDeletedAndSetsThatAsideAgain`.
