// Shared mappings of files. A page of the VM has one address, so a mapping is a copy that is kept in step:
// `read` and `write` see it and change it, and the runner mirrors it to the disk in each checkpoint.
#pragma once

#include "kernel/services/files/disk_file.h"

namespace keel::kernel {

// mmap and its kin, for the address space as it is now. A mapping of a file is filled at once.
int64_t map_live(uint64_t address, size_t size, int protection, int flags, DiskFile* file, uint64_t offset);
int64_t unmap_live(uint64_t address, size_t size);
int64_t protect_live(uint64_t address, size_t size, int protection);
int64_t remap_live(uint64_t address, size_t size, size_t new_size, int flags, uint64_t target);

// For pages that are mapped already, of a file that is not open for writing.
void add_shared_file(const DiskFile& file, uint64_t address, size_t size, uint64_t offset, int protection);
void for_each_shared_file(vm::PageRun run, const std::function<void(vm::PageRun)>& visit);
// The address of these bytes, if one shared mapping has them all.
std::optional<uint64_t> find_shared_file(files::Inode file, uint64_t offset, size_t size, int protection);

// Whether a shared mapping of the file has any of this memory.
bool is_mapped_at(files::Inode file, std::span<const char> memory);
// For msync: the files that the program can write to at these addresses count as written now.
void touch_mapped(uint64_t address, size_t size);

// Lays what writable mappings hold over bytes that were read from the disk.
void read_mapped(files::Inode file, uint64_t offset, std::span<char> bytes);
// Throws Failure unless there is memory for `write_mapped` to do its part.
void check_memory_for_mapped(files::Inode file, uint64_t offset, size_t size);
void write_mapped(files::Inode file, uint64_t offset, std::string_view bytes);
// From `first` to the end of the page that holds `end`.
void clear_mapped(files::Inode file, uint64_t first, uint64_t end);

// Runs `steps` as a transaction that changes the file's bytes from `first` to `end`, and perhaps its size. If
// it shortens the file, `first` is the new size and `end` is kLargestFile.
void change_file(files::Inode file, uint64_t first, uint64_t end, const std::function<void()>& steps);

}  // namespace keel::kernel
