keel_library(keel_base
  SOURCES changes.cc
  DEPS Boost::headers fmt::fmt tl::expected lz4)
