#include "grid/formats/cgmes/objects.hpp"

#include <cmath>
#include <pugixml.hpp>

#include "grid/equipment/directory.hpp"
#include "grid/formats/cgmes/classes.hpp"
#include "tables/recode.hpp"
#include "tables/text.hpp"

namespace meridian::grid::cgmes {
namespace {

// Each tag or attribute costs up to 128 bytes once parsed. CIM has one in about 35 bytes.
constexpr std::size_t marks_max = 64'000'000;
constexpr std::size_t bytes_for_each_mark_min = 10;
constexpr std::size_t label_bytes_max = 255;
constexpr std::string_view name_property = "IdentifiedObject.name";

std::string_view local_name(std::string_view name) { return name.substr(name.find(':') + 1); }

std::string_view attribute_of(pugi::xml_node element, std::string_view name) {
  for (const pugi::xml_attribute attribute : element.attributes()) {
    if (local_name(attribute.name()) == name) return attribute.value();
  }
  return {};
}

bool say_the_same(std::string_view one, std::string_view other) {
  const auto number = tables::parse_number(one);
  return tables::lower_case(one) == tables::lower_case(other) ||
         (number && number == tables::parse_number(other));
}

// A comment or a CDATA section parts an element's text.
std::string_view text_of(pugi::xml_node element, std::deque<std::string>& joined) {
  if (!element.first_child()) return element.child_value();
  std::string& text = joined.emplace_back(element.value());
  for (const pugi::xml_node part : element.children()) {
    if (part.type() != pugi::node_element) text += part.value();
  }
  return text;
}

std::vector<std::string_view> vendor_prefixes_of(pugi::xml_node root) {
  constexpr std::array<std::string_view, 5> standard{"iec.ch", "ucaiug", "entsoe.eu", "CIM100#",
                                                     "CIM-schema-cim"};
  std::vector<std::string_view> prefixes;
  for (const pugi::xml_attribute attribute : root.attributes()) {
    const std::string_view name = attribute.name(), address = attribute.value();
    const auto has = [&](std::string_view part) { return address.find(part) != std::string_view::npos; };
    if (name.starts_with("xmlns:") && std::ranges::none_of(standard, has))
      prefixes.push_back(local_name(name));
  }
  return prefixes;
}

// The parser takes a Windows code page for UTF-8. A text that isn't in the one that it declares stays as it
// is.
void convert_code_page(std::string& text) {
  constexpr std::size_t declaration_bytes_max = 200;
  const std::size_t end = std::string_view(text).substr(0, declaration_bytes_max).find("?>");
  if (!text.starts_with("<?xml") || end == std::string_view::npos) return;
  pugi::xml_document head;
  head.load_buffer(text.data(), end + 2, pugi::parse_declaration | pugi::parse_fragment);
  const std::string page = tables::lower_case(head.first_child().attribute("encoding").value());
  if (!page.starts_with("windows-") && !page.starts_with("cp")) return;
  if (auto utf8 = tables::recode(text, page.c_str(), "UTF-8")) text = *std::move(utf8);
}

}  // namespace

std::string Document::place_of(std::ptrdiff_t offset) const {
  if (converted) return file.name;  // The parser's offsets are then in another text than `line_ends`.
  return fmt::format("{}:{}", file.name, std::ranges::lower_bound(line_ends, offset) - line_ends.begin() + 1);
}

Label Object::label() const {
  return {std::string(id_),
          std::string(tables::trim(tables::printable(text(name_property).substr(0, label_bytes_max))))};
}

const Object::Property& Object::find(std::string_view property) const {
  static const Property none;
  const Property* found = &none;
  const auto name = all_.names_.find(property);
  if (name == all_.names_.end()) return none;
  for (const Property& one : properties_) {
    if (one.name != &*name) continue;
    if (found == &none) {
      found = &one;
    } else if (property != name_property &&
               (one.target != nullptr ? one.target != found->target
                                      : !say_the_same(found->value, one.value))) {
      fail_at(one.place, fmt::format("{} differs from that at {}; give the files of one export, for one time",
                                     property, found->place.document->place_of(found->place.offset)));
    }
  }
  return *found;
}

std::string_view Object::text(std::string_view property) const { return find(property).value; }

double Object::number(std::string_view property, std::optional<double> if_absent) const {
  const std::string_view written = text(property);
  if (written.empty()) {
    if (!if_absent) fail("it has no {}", property);
    return *if_absent;
  }
  const double value = tables::parse_number(written).value_or(no_value);
  // Some writers put the largest float for "no limit". Anything greater could overflow later.
  if (!(std::abs(value) < 1e39))
    fail_at(find(property).place,
            fmt::format("{} is {}; it should be a number", property, tables::excerpt(written)));
  return value;
}

int Object::whole(std::string_view property, std::optional<int> if_absent) const {
  const double value = number(property, if_absent);
  if (std::abs(value) > 1e9) fail_at(find(property).place, fmt::format("{} is out of range", property));
  return static_cast<int>(std::lround(value));
}

bool Object::flag(std::string_view property, bool if_absent) const {
  const std::string word = tables::lower_case(text(property));
  if (word.empty()) return if_absent;
  if (word == "true" || word == "1") return true;
  if (word == "false" || word == "0") return false;
  fail_at(find(property).place,
          fmt::format("{} is {}; it should be true or false", property, tables::excerpt(word)));
}

const Object* Object::link(std::string_view property) const { return find(property).target; }

const Object& Object::required_link(std::string_view property) const {
  const Object* target = link(property);
  if (target == nullptr) fail("it has no {}", property);
  return *target;
}

void Object::take_type(std::string_view type, bool defines, Place place) {
  if (!type_.empty()) {
    const CimClass before = class_named(type_), stated = class_named(type);
    const std::pair old_claim(before.exactness(), is_defined_), claim(stated.exactness(), defines);
    if (claim == old_claim && stated.role != before.role)
      fail_at(place, fmt::format("it is a {} here; give the files of one export", type));
    if (claim <= old_claim) return;
  }
  type_ = type;
  is_defined_ = defines;
  place_ = place;
}

void Object::fail_at(Place place, std::string_view cause) const {
  const std::string name = label().name;
  throw Error("{}: {} {}{}: {}",
              place.document != nullptr ? place.document->place_of(place.offset) : all_.name(),
              type().empty() ? "the missing object" : tables::printable(type()), id_,
              name.empty() ? "" : " (" + name + ')', cause);
}

Backlinks::Backlinks(const Objects& all, std::string_view property) {
  for (const Object* source : all.having(property)) {
    if (const Object* target = source->link(property)) sources_[target].push_back(source);
  }
}

Backlinks::Backlinks(const Objects& all, std::initializer_list<std::string_view> types,
                     std::string_view property) {
  for (const std::string_view type : types) {
    for (const Object* source : all.of_type(type)) {
      if (const Object* target = source->link(property)) sources_[target].push_back(source);
    }
  }
}

std::span<const Object* const> Backlinks::to(const Object* target) const {
  const auto found = sources_.find(target);
  return found == sources_.end() ? std::span<const Object* const>{} : found->second;
}

const Object* Backlinks::only(const Object* target, std::string_view value) const {
  const auto sources = to(target);
  if (sources.empty()) return nullptr;
  for (const Object* other : sources.subspan(1)) {
    if (!say_the_same(other->text(value), sources.front()->text(value)))
      other->fail("{} has two values of {}; give the files of one export, for one time", target->id(), value);
  }
  return sources.front();
}

Objects::Objects(std::vector<File> files, std::string name) : name_(std::move(name)) {
  for (File& file : files) {
    Document& document = documents_.emplace_back();
    document.file = std::move(file);
    parse(document);
  }
  if (version_.empty())
    throw Error("{}: there are no CGMES files here; a zip or folder should hold the .xml files of EQ and SSH",
                name_);
  for (const Object& object : objects_) by_type_[object.type()].push_back(&object);
}

void Objects::parse(Document& document) {
  std::string& text = document.file.content;
  convert_code_page(text);

  for (std::size_t at = text.find('\n'); at != std::string::npos; at = text.find('\n', at + 1))
    document.line_ends.push_back(static_cast<std::uint32_t>(at));
  const auto marks =
      static_cast<std::size_t>(std::ranges::count_if(text, [](char c) { return c == '<' || c == '='; }));
  marks_ += marks;
  if (marks_ > marks_max || marks > 100'000 + text.size() / bytes_for_each_mark_min)
    throw Error("{}: this has more XML tags than a grid model can", document.file.name);

  const auto tree = std::make_shared<pugi::xml_document>();
  pugi::xml_document& xml = *tree;
  const pugi::xml_parse_result result = xml.load_buffer_inplace(
      text.data(), text.size(),
      pugi::parse_cdata | pugi::parse_escapes | pugi::parse_doctype | pugi::parse_embed_pcdata);
  if (result.encoding != pugi::encoding_utf8) document.converted = tree;
  if (!result)
    throw Error("{}: this XML is damaged or cut short ({})", document.place_of(result.offset),
                result.description());
  const pugi::xml_node root = xml.document_element();
  for (const pugi::xml_node node : xml.children()) {
    const std::string place = document.place_of(node.offset_debug());
    if (node.type() == pugi::node_doctype)
      throw Error("{}: a DOCTYPE and its entities aren't read, and CGMES has none", place);
    if (node != root)
      throw Error("{}: a second XML document starts here; give each a file of its own", place);
  }
  if (local_name(root.name()) != "RDF") return;  // A manifest, or a validator's report.
  read_version(document, root);
  document.vendor_prefixes = vendor_prefixes_of(root);
  for (const pugi::xml_node element : root.children()) read_element(document, element);
}

void Objects::read_element(const Document& document, const pugi::xml_node& element) {
  const auto name_of = [&](pugi::xml_node node) { return &*names_.insert(local_name(node.name())).first; };
  if (*name_of(element) == "DifferenceModel")
    throw Error("{}: this is a difference model; export the full one",
                document.place_of(element.offset_debug()));
  const std::string_view defined = attribute_of(element, "ID");
  const std::string_view id = defined.empty() ? attribute_of(element, "about") : defined;
  if (id.empty() && *name_of(element) == "Terminal")
    throw Error("{}: this Terminal has no mRID", document.place_of(element.offset_debug()));
  if (id.empty()) return;
  Object& object = named(id);
  object.take_type(*name_of(element), !defined.empty(), {&document, element.offset_debug()});
  object.properties_.reserve(std::distance(element.begin(), element.end()));
  for (const pugi::xml_node child : element.children()) {
    const std::string_view tag = child.name();
    if (std::ranges::count(document.vendor_prefixes, tag.substr(0, tag.find(':'))) > 0) continue;
    const std::string_view resource = attribute_of(child, "resource");
    object.properties_.push_back({name_of(child),
                                  tables::trim(resource.empty() ? text_of(child, joined_texts_) : resource),
                                  resource.empty() ? nullptr : &named(resource),
                                  {&document, child.offset_debug()}});
  }
}

void Objects::read_version(const Document& document, const pugi::xml_node& root) {
  for (const pugi::xml_attribute attribute : root.attributes()) {
    const std::string_view address = attribute.value();
    const auto has = [&](std::string_view part) { return address.find(part) != std::string_view::npos; };
    if (has("/CIM100#") || has("cim.ucaiug.io/ns#")) {
      version_ = "3.0";
    } else if (has("CIM-schema-cim16")) {
      if (version_.empty()) version_ = "2.4.15";
    } else if (has("CIM-schema-cim") && std::string_view(attribute.name()) == "xmlns:cim") {
      throw Error("{}: this is CIM of the schema {}; export it as CGMES 2.4.15 or 3.0",
                  document.place_of(root.offset_debug()), tables::printable(address));
    }
  }
}

Object& Objects::named(std::string_view reference) {
  std::string id = plain_id(reference.substr(reference.rfind('#') + 1));
  if (const auto found = by_id_.find(id); found != by_id_.end()) return *found->second;
  if (id.size() > label_bytes_max || tables::printable(id) != id)
    throw Error("{}: the mRID {} isn't one line of UTF-8, of up to {} bytes", name_, tables::excerpt(id),
                label_bytes_max);
  Object& object = objects_.emplace_back(*this, std::move(id));
  by_id_.emplace(object.id(), &object);
  return object;
}

ObjectList Objects::with_garbled_names() const {
  constexpr std::string_view replacement = "\uFFFD";
  ObjectList garbled;
  for (const Object& object : objects_) {
    const std::string_view name = object.text(name_property);
    if (name.find(replacement) == std::string_view::npos &&
        tables::printable(name).find(replacement) != std::string::npos)
      garbled.push_back(&object);
  }
  return garbled;
}

ObjectList Objects::having(std::string_view property) const {
  ObjectList list;
  const auto name = names_.find(property);
  if (name == names_.end()) return list;
  for (const Object& object : objects_) {
    if (std::ranges::count(object.properties_, &*name, &Object::Property::name) > 0) list.push_back(&object);
  }
  std::ranges::sort(list, {}, &Object::id);
  return list;
}

ObjectList Objects::of_type(std::string_view type) const {
  const auto found = by_type_.find(type);
  ObjectList list = found == by_type_.end() ? ObjectList{} : found->second;
  std::ranges::sort(list, {}, &Object::id);
  return list;
}

}  // namespace meridian::grid::cgmes
