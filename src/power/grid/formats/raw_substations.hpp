#pragma once

#include <map>
#include <set>

#include "grid/formats/raw_record.hpp"

namespace meridian::grid {

// The nodes and switches inside substations. The model has no place for them, so equipment that they cut off
// goes out of service, and a bus that they split is refused. They come last in a file, so a file in which
// they cut anything off is read twice.
class RawSubstations {
 public:
  // Where a piece of equipment meets a bus.
  struct Terminal {
    // `letter` is the file's: L, F, M, S, B, 2 or 3. A branch has a far bus, and a third winding two.
    Terminal(char letter, double at, const std::string& name, double far_bus = 0, double third_bus = 0);
    auto operator<=>(const Terminal&) const = default;

    char type;
    double bus;
    std::string id;
    std::pair<double, double> far_buses;
  };

  RawSubstations(CaseBuilder& builder, std::set<Terminal> cut_off)
      : builder_(builder), cut_off_(std::move(cut_off)) {}

  // Whether it is in service, by its own record and by the switches.
  bool connects(const Terminal& terminal, bool in_service);
  // The same for a branch whose buses are the first two fields of its record.
  bool connects_both_ends(char letter, const RawRecord& record, const std::string& circuit, bool in_service);
  void read(RawLines& lines);
  [[nodiscard]] const std::set<Terminal>& cut_off() const { return cut_off_; }

 private:
  using Section = std::vector<Terminal>;  // Those in service that closed switches join.

  void read_substation(const RawRecord& heading, RawLines& lines);
  void keep_bus_bar(const std::map<int, Section>& sections, const std::map<int, int>& node_counts);

  CaseBuilder& builder_;
  std::map<Terminal, bool> in_service_;
  std::set<Terminal> cut_off_;
};

}  // namespace meridian::grid
