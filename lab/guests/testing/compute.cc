// Prints the result of a long computation. It uses no Keel device, so it also runs natively.
//
//   compute mixed ROUNDS    containers, malloc, floating point in every kind of register, and exceptions
//   compute hot ROUNDS      arithmetic that keeps rewriting 1,000 pages
#include <algorithm>
#include <cfenv>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <random>
#include <stdexcept>
#include <string>
#include <vector>

namespace {

thread_local uint64_t caught = 0;

double checked_root(uint64_t value) {
  if (value % 23 == 0) throw std::domain_error(std::to_string(value));
  return std::sqrt(static_cast<double>(value));
}

// Large enough at times that malloc maps and unmaps it.
uint64_t churn_heap(std::mt19937_64& random) {
  const size_t size = 1 + random() % (random() % 64 == 0 ? 600'000 : 4'000);
  auto* bytes = static_cast<unsigned char*>(std::calloc(size, 1));
  uint64_t sum = 0;
  for (size_t i = 0; i < size; i += 61) sum = sum * 31 + (bytes[i] += random());
  std::free(bytes);
  return sum;
}

void mixed(uint64_t rounds) {
  std::fesetround(FE_UPWARD);
  std::mt19937_64 random(1);  // NOLINT(cert-msc51-cpp): the result must repeat.
  std::map<uint64_t, std::string> names;
  std::vector<float> wave(512, 1);
  long double extended = 0;
  double total = 0;
  uint64_t hash = 0;
  for (uint64_t round = 0; round < rounds; ++round) {
    try {
      total += checked_root(random() % 1000) / 3;
    } catch (const std::domain_error& error) {
      caught += std::strlen(error.what());
    }
    for (int i = 1; i < 200; ++i) extended = extended * 0.999L + total / i;
    for (float& sample : wave) sample = sample * 0.75F + static_cast<float>(round % 7);
    names[random() % 5000] = std::to_string(total + wave[round % wave.size()]);
    names.erase(random() % 5000);
    hash = hash * 33 + churn_heap(random);
  }
  for (const auto& [key, name] : names) hash = hash * 33 + key + std::hash<std::string>()(name);
  std::printf("%lx %lu %a %La\n", hash, caught, total, extended);
}

void hot(uint64_t rounds) {
  std::vector<uint64_t> words(1000 * 4096 / sizeof(uint64_t));
  uint64_t state = 1;
  for (uint64_t i = 0; i < rounds * words.size(); ++i) {
    state = state * 6364136223846793005 + 1442695040888963407;
    state ^= words[(state >> 32) * words.size() >> 32] += state;
  }
  std::printf("%lx\n", state);
}

}  // namespace

int main(int count, char** arguments) {
  if (count != 3) return 2;
  (std::strcmp(arguments[1], "hot") == 0 ? hot : mixed)(std::stoull(arguments[2]));
}
