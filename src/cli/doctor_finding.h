// What one check of `keel doctor` has found.
#pragma once

#include <boost/describe.hpp>
#include <string>

namespace keel::cli {

BOOST_DEFINE_ENUM_CLASS(Verdict, ok, warning, failed)

struct Finding {
  Verdict verdict = Verdict::ok;
  std::string found;
  std::string fix;
};

// `device` is the host's setting, and `prefix` the cluster's. One of them may be empty.
Finding check_tun_device(const std::string& device, const std::string& prefix);

}  // namespace keel::cli
