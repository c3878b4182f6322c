// Keeps the kernel's small objects close together, sorted by size.
//
// A cut compares every page that was lately written, and a checkpoint has a patch for each that has changed.
// On the plain heap a request's objects fill the holes between lasting ones, and so change a few bytes on
// each of a hundred pages. See journal/decisions/cost/the-ordinary-route.md.
#pragma once

#include <cstddef>

namespace keel::kernel::slabs {

// Gives memory that `free` takes back, or null.
using Heap = void* (*)(size_t size);

// `for_slabs` may refuse while `heap` still has room. Null if that has none.
void* take(size_t size, Heap for_slabs, Heap heap);
void give_back(void* object);

}  // namespace keel::kernel::slabs
