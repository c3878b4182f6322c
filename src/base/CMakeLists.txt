keel_library(keel_base
  SOURCES changes.cc
  DEPS Boost::headers fmt::fmt tl::expected lz4)

keel_test(codec_test SOURCES codec_test.cc DEPS keel_base)
keel_test(changes_test SOURCES changes_test.cc DEPS keel_base)
