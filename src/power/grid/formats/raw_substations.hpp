#pragma once

#include <map>

#include "grid/formats/node_breaker.hpp"
#include "grid/formats/raw_record.hpp"

namespace meridian::grid {

// Where a piece of equipment meets a bus.
struct RawTerminal {
  // `letter` is the file's: L, F, M, S, B, 2 or 3. A branch has a far bus, and a third winding two.
  RawTerminal(char letter, double at, const std::string& name, double far_bus = 0, double third_bus = 0);
  // All DC lines and other devices at a bus are one load.
  static RawTerminal of_devices_at(double bus) { return {'D', bus, "1"}; }

  auto operator<=>(const RawTerminal&) const = default;

  char type;
  double bus;
  std::string id;
  std::pair<double, double> far_buses;
};

struct RawShuntBlock {
  double steps = 0;
  double step_pu = 0;
};

// Reactors' steps count down from 0, and capacitors' up. The nearest to `present_pu` takes that value.
Steps<Complex> steps_of(const std::vector<RawShuntBlock>& blocks, double present_pu);

// The nodes and switches inside substations. They come last in a file, so the equipment is first added to the
// file's buses, through this class, which remembers each piece's terminals.
class RawSubstations {
 public:
  explicit RawSubstations(CaseBuilder& builder) : builder_(builder) {}

  void add_load(const RawTerminal& terminal, BusIndex bus, Complex power_pu);
  void add_generator(const RawTerminal& terminal, const Generator& generator);
  // What is generated behind the terminal of that load.
  void add_generation(const RawTerminal& load, const Generator& generator);
  void add_branch(char letter, const std::string& name, Branch branch, double tap_positions = 0);
  void add_winding(const RawTerminal& terminal, const std::string& name, Branch branch, double tap_positions);
  void list_shunt(const RawTerminal& terminal, Steps<Complex> sections);  // The caller adds it to its bus.

  void read(RawLines& lines, int version);

  // With the buses that the switches give, if the file has any nodes.
  ImportedCase finish(std::string format);

 private:
  struct ListedBranch {
    RawTerminal from;
    std::string name;
    double tap_positions = 0;
  };

  void read_substation(const RawRecord& heading, RawLines& lines, int version);
  void add_nodes_of_plain_buses(const Network& plain);
  void place_branches(Network& plain);
  NodeIndex node_of(const RawTerminal& terminal);
  Label label_of(const RawTerminal& terminal, std::string name = "", std::string_view id_suffix = "");
  void add_spare_terminals();
  void require_fitting_terminals() const;

  CaseBuilder& builder_;
  std::vector<ListedBranch> branches_;
  std::vector<std::pair<RawTerminal, std::string_view>> generators_;  // With the end of its id.
  std::vector<std::pair<RawTerminal, Complex>> loads_;
  std::vector<std::pair<RawTerminal, Steps<Complex>>> shunts_;

  struct Placed {
    NodeIndex node = 0;
    RawRecord record;
    bool is_used = false;
  };
  NodeBreakerCase found_{.open_ends_are_buses = false};  // PSS/E gives a live open end a bus number.
  std::map<RawTerminal, Placed> terminals_;
  std::vector<std::pair<RawTerminal, NodeIndex>> repeated_terminals_;  // As of a bus's second device.
  std::map<double, NodeIndex> first_nodes_;  // By bus number. What has no terminal record is there.
  std::set<double> with_unplaced_;           // The buses that have such equipment.
  std::map<std::string, int> id_counts_;
};

}  // namespace meridian::grid
