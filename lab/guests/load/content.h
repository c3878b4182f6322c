#pragma once

#include <cstddef>
#include <cstdint>

namespace keel::load {

// Bytes that no compressor can shrink, at several times the speed of memory.
void fill_random(char* out, size_t size, uint64_t seed);

// New bytes for part of a page. A page made of such parts shrinks by about `compress` under LZ4.
void fill_page(char* page, size_t offset, size_t size, double compress, uint64_t seed);

}  // namespace keel::load
