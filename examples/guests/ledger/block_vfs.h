#pragma once

// Makes the VM's disk SQLite's default file system. It holds one database and its write-ahead log.
void use_block_vfs();
