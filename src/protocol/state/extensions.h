#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace keel {

// The latest value of each kind and key of device::Extension. It is read as a std::map is.
//
// One kind has thousands of entries, and most have one or none. Each request asks for several of the latter,
// so an index of the kinds answers those without a walk down the tree. An index by hash finds the others.
class Extensions {
 public:
  using Name = std::pair<uint32_t, std::string>;  // The kind and the key.
  using Map = std::map<Name, std::string>;
  using const_iterator = Map::const_iterator;

  Extensions() = default;
  Extensions(std::initializer_list<Map::value_type> entries) : all_(entries) { index(); }
  Extensions(const Extensions& other) : all_(other.all_) { index(); }
  Extensions(Extensions&&) = default;
  Extensions& operator=(const Extensions& other) { return *this = Extensions(other); }
  Extensions& operator=(Extensions&&) = default;

  void set(Name name, std::string value);  // An empty value removes it.

  const_iterator begin() const { return all_.begin(); }
  const_iterator end() const { return all_.end(); }
  size_t size() const { return all_.size(); }
  bool empty() const { return all_.empty(); }

  const_iterator lower_bound(const Name& name) const;
  const_iterator upper_bound(const Name& name) const { return all_.upper_bound(name); }
  const_iterator find(const Name& name) const;
  bool contains(const Name& name) const { return find(name) != end(); }
  const std::string& at(const Name& name) const { return all_.at(name); }

  bool operator==(const Extensions& other) const { return all_ == other.all_; }

 private:
  struct First {
    uint32_t kind;
    const_iterator entry;
  };

  // Of an entry's name, given the name or the entry.
  struct ByName {
    using is_transparent = void;

    static const Name& name_of(const Name& name) { return name; }
    static const Name& name_of(Map::iterator entry) { return entry->first; }
    size_t operator()(const auto& each) const { return boost::hash<Name>()(name_of(each)); }
    bool operator()(const auto& one, const auto& other) const { return name_of(one) == name_of(other); }
  };

  void index();

  Map all_;
  boost::unordered_flat_set<Map::iterator, ByName, ByName> by_name_;
  std::vector<First> firsts_;  // Of each kind that has any, in order.
};

}  // namespace keel
