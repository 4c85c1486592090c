#pragma once

// The objects of a set of CIM files. Each file adds properties to objects, which go by their mRIDs.

#include <tsl/robin_map.h>

#include <deque>
#include <map>
#include <span>
#include <unordered_map>

#include "grid/equipment/equipment.hpp"
#include "grid/formats/cgmes/package.hpp"

namespace pugi {
class xml_node;
}

namespace meridian::grid::cgmes {

class Objects;

struct Document {
  File file;                                      // Parsed in place.
  std::vector<std::uint32_t> line_ends;           // From before that.
  std::shared_ptr<void> converted;                // Holds its strings instead, if it isn't in UTF-8.
  std::vector<std::string_view> vendor_prefixes;  // Their properties can have the names of CIM's own.

  [[nodiscard]] std::string place_of(std::ptrdiff_t offset) const;  // "EQ.xml:12"
};

// Types and properties are named without their namespace. All that reads a property throws Error, naming the
// file, line and object, if it has a value of the wrong kind or two that differ.
class Object {
 public:
  Object(const Objects& all, std::string id) : all_(all), id_(std::move(id)) {}

  [[nodiscard]] std::string_view id() const { return id_; }
  // Empty if files refer to it, and none describes it.
  [[nodiscard]] std::string_view type() const { return type_; }
  [[nodiscard]] Label label() const;

  [[nodiscard]] bool has(std::string_view property) const { return !text(property).empty(); }
  [[nodiscard]] std::string_view text(std::string_view property) const;
  [[nodiscard]] double number(std::string_view property,
                              std::optional<double> if_absent = std::nullopt) const;
  [[nodiscard]] int whole(std::string_view property,
                          std::optional<int> if_absent = std::nullopt) const;  // Rounded.
  [[nodiscard]] bool flag(std::string_view property, bool if_absent) const;
  [[nodiscard]] const Object* link(std::string_view property) const;  // Null if it has none.
  [[nodiscard]] const Object& required_link(std::string_view property) const;

  template <class... Args>
  [[noreturn]] void fail(fmt::format_string<Args...> cause, Args&&... args) const {
    fail_at(place_, fmt::format(cause, std::forward<Args>(args)...));
  }

 private:
  friend class Objects;
  struct Place {
    const Document* document = nullptr;
    std::ptrdiff_t offset = 0;
  };
  // Walking the XML for each look-up took 1.6 times as long: see journal/cgmes.md.
  struct Property {
    const std::string_view* name = nullptr;  // In Objects::names_.
    std::string_view value;
    const Object* target = nullptr;
    Place place;
  };

  [[nodiscard]] const Property& find(std::string_view property) const;  // An empty one if it has none.
  void take_type(std::string_view type, bool defines, Place place);
  [[noreturn]] void fail_at(Place place, std::string_view cause) const;

  const Objects& all_;
  std::string id_;
  std::string_view type_;
  bool is_defined_ = false;  // The element that gave its type has an rdf:ID.
  Place place_;              // Where it is defined.
  std::vector<Property> properties_;
};

using ObjectList = std::vector<const Object*>;

// The other way along a property: the objects that link to each one, by increasing mRID.
class Backlinks {
 public:
  Backlinks(const Objects& all, std::string_view property);  // Of any class.
  Backlinks(const Objects& all, std::initializer_list<std::string_view> types, std::string_view property);

  [[nodiscard]] std::span<const Object* const> to(const Object* target) const;
  // For a solved value: that of the one object that links here. Throws Error if several do, and differ.
  [[nodiscard]] const Object* only(const Object* target, std::string_view value) const;

 private:
  std::unordered_map<const Object*, ObjectList> sources_;
};

class Objects {
 public:
  // `name` stands for the whole set in errors. Throws Error.
  Objects(std::vector<File> files, std::string name);
  Objects(const Objects&) = delete;
  Objects& operator=(const Objects&) = delete;

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] std::string_view version() const { return version_; }  // Of CGMES.
  [[nodiscard]] ObjectList of_type(std::string_view type) const;       // By increasing mRID.
  [[nodiscard]] ObjectList having(std::string_view property) const;    // Likewise, and of any class.
  [[nodiscard]] ObjectList with_garbled_names() const;

 private:
  friend class Object;

  void parse(Document& document);
  void read_version(const Document& document, const pugi::xml_node& root);
  void read_element(const Document& document, const pugi::xml_node& element);
  Object& named(std::string_view reference);

  std::string name_;
  std::string_view version_;
  std::size_t marks_ = 0;
  std::deque<Document> documents_;
  std::deque<std::string> joined_texts_;
  std::deque<Object> objects_;  // A link to an unknown mRID adds an empty one.
  tsl::robin_map<std::string_view, Object*> by_id_;
  std::unordered_set<std::string_view> names_;  // Of types and properties.
  std::map<std::string_view, ObjectList> by_type_;
};

}  // namespace meridian::grid::cgmes
