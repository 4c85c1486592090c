#include <algorithm>
#include <cmath>

#include "grid/file_precision.hpp"
#include "grid/formats/equipment_tables.hpp"
#include "grid/formats/matpower.hpp"
#include "grid/formats/matpower_unread.hpp"
#include "grid/formats/unread.hpp"
#include "grid/topology.hpp"

namespace meridian::grid {
namespace {

class MatpowerReader {
 public:
  MatpowerReader(std::string_view text, const std::string& name)
      : fields_(run_matlab_case(text, name)), builder_(name) {}

  ImportedCase read() {
    for (const char* field : {"baseMVA", "bus", "branch"}) {
      if (!fields_.contains(field)) builder_.fail("this isn't a MATPOWER case: it doesn't set mpc.{}", field);
    }
    Network& network = builder_.network();
    for_each_row("baseMVA", 1, [&](const Row& row) { network.base_mva = positive(row[1], "baseMVA"); });
    for_each_row("nominal_hz", 1,
                 [&](const Row& row) { network.nominal_hz = positive(row[1], "nominal_hz"); });
    for_each_row("details_version", 1, [&](const Row& row) {
      if (row[1] != 1) builder_.fail("a later version of Meridian wrote this case");
    });
    for_each_row("bus_details", 6, [&](const Row& row) { bus_details_.emplace(row[1], row); });
    for_each_row("branch", 11,
                 [&](const Row& row) { reactances_[std::minmax({row[1], row[2]})].push_back(row[4]); });
    for_each_row("branch_details", 8, [&](const Row& row) { place_details(row); });
    for_each_row("bus", 10, [&](const Row& row) { read_bus(row); });
    for_each_row("gen", 9, [&](const Row& row) { read_generator(row); });
    // A case that Meridian wrote lists such buses itself, and must read back as the same model.
    if (!fields_.contains("details_version")) builder_.account_for_unlisted_generators();
    for_each_row("branch", 11, [&](const Row& row) { has_ratios_of_zero_ |= row[9] == 0; });
    for_each_row("branch", 11, [&](const Row& row) { read_branch(row); });
    for_each_row("dcline", 7, [&](const Row& row) { read_dc_line(row); });

    ImportedCase imported = builder_.finish("MATPOWER");
    if (!fields_.contains("nominal_hz"))
      imported.notes.emplace_back(std::string(note_on_frequency) +
                                  " 60 Hz; for 50, add the line mpc.nominal_hz = 50;");
    for (const auto& [bus, substation] : substations_)
      imported.network.buses[bus].substation = -1 - substation;
    renumber_substations(imported.network);
    read_ranges(imported.network);
    read_equipment_tables(fields_, builder_, imported.network);
    account_for_unread_tables(fields_, imported);
    return imported;
  }

 private:
  template <class Visit>
  void for_each_row(std::string_view field, std::size_t columns_min, Visit visit) {
    visit_rows(fields_, builder_, field, columns_min, visit);
  }

  [[nodiscard]] double positive(double value, std::string_view what) const {
    if (value <= 0) builder_.fail("{} should be positive", what);
    return value;
  }

  Complex per_unit(Complex power_mva) { return power_mva / builder_.network().base_mva; }

  void read_bus(const Row& row) {
    Bus bus{.number = builder_.whole_number(row[1], "a bus number", 0),
            .type = static_cast<BusType>(builder_.whole_number(row[2], "a bus type", 1, 4)),
            .base_kv = row[10],
            .shunt_pu = per_unit(row.pair(5)),
            .voltage_pu = PolarDegrees{row[8], row[9]}.value(),
            .area = builder_.whole_number(row[7], "an area", 0)};
    const auto names = fields_.find("bus_name");
    if (names != fields_.end() && names->second.texts.size() == fields_.at("bus").rows) {
      bus.name = names->second.texts[row.index()];
    }
    bool injects = row.pair(3) != Complex{};
    if (const auto found = bus_details_.find(row[1]); found != bus_details_.end()) {
      const Row& details = found->second;
      bus.name = details.text(2);
      substations_.emplace_back(builder_.network().buses.size(),
                                builder_.whole_number(details[3], "a substation", 0));
      if (!std::isnan(details.unchecked(4))) {
        bus.latitude_deg = details[4];
        bus.longitude_deg = details[5];
      }
      injects |= details[6] != 0;
    }
    const BusIndex index = builder_.add_bus(std::move(bus));
    if (injects) builder_.add_load(index, per_unit(row.pair(3)));
  }

  void read_generator(const Row& row) {
    builder_.add_generator({.bus = builder_.bus_numbered(row[1]),
                            .power_pu = per_unit(row.pair(2)),
                            .power_max_pu = per_unit(row.limit(9)).real(),
                            .voltage_setpoint_pu = row[6],
                            .in_service = row[8] > 0});
  }

  // A line's ratio should be 0, but many writers put 1. A case that Meridian wrote means what it says.
  [[nodiscard]] bool is_marked_as_transformer(const Row& row) const {
    if (row[9] != 1) return row[9] != 0;
    return fields_.contains("details_version") || (has_ratios_of_zero_ && row[5] <= 0);
  }

  // Parallel rows may have come or gone since it was written. Its last two columns, which a row may lack or
  // have as 0, are the reactance that told its circuit from the others, and how many there were.
  void place_details(const Row& row) {
    const std::vector<double>& parallel = reactances_[std::minmax({row[1], row[2]})];
    if (parallel.empty()) return;
    const double reactance = row.size() >= 10 ? row[9] : 0, written_among = row.size() >= 10 ? row[10] : 0;
    const auto among = static_cast<double>(parallel.size());
    double count = row[3];
    bool is_sure = count >= 1 && count <= among;
    if (reactance != 0 && std::ranges::count(parallel, reactance) == 1) {
      count = static_cast<double>(std::ranges::find(parallel, reactance) - parallel.begin() + 1);
      is_sure = true;
    } else if (written_among != 0 && written_among != among) {
      is_sure = is_sure && parallel[static_cast<std::size_t>(count) - 1] == reactance;
    }
    if (is_sure && branch_details_.emplace(std::tuple(row[1], row[2], count), row).second) return;
    builder_.fail(
        "nothing shows which of the {} branches from {} to {} these details are of; delete this row if its "
        "circuit is gone, or give its place among them in column 3, and 0 in any columns 9 and 10",
        parallel.size(), row[1], row[2]);
  }

  void read_branch(const Row& row) {
    Branch branch{.from = builder_.bus_numbered(row[1]),
                  .to = builder_.bus_numbered(row[2]),
                  .circuit = "",
                  .impedance_pu = row.pair(3),
                  .charging_pu = row[5],
                  .tap = row[9] == 0 ? 1 : row[9],
                  .shift_rad = to_radians(row[10]),
                  .transformer = is_marked_as_transformer(row),
                  .in_service = row[11] != 0,
                  .rating_mva = row.limit(6)};
    const int count = ++parallel_counts_[std::minmax(branch.from, branch.to)];
    auto found = branch_details_.find({row[1], row[2], count});
    const bool is_turned = found == branch_details_.end();
    if (is_turned) found = branch_details_.find({row[2], row[1], count});
    if (found != branch_details_.end()) {
      branch.circuit = found->second.text(4);
      branch.from_shunt_pu = found->second.pair(is_turned ? 7 : 5);
      branch.to_shunt_pu = found->second.pair(is_turned ? 5 : 7);
    }
    builder_.add_branch(std::move(branch));
  }

  void read_dc_line(const Row& row) {
    const double on = row[3] > 0 ? 1 : 0;
    builder_.add_load(builder_.bus_numbered(row[1]), on * per_unit({row[4], -row[6]}));
    builder_.add_load(builder_.bus_numbered(row[2]), on * per_unit({-row[5], -row[7]}));
    for (const std::size_t end : {1, 2})
      allow_any_current(builder_.network().buses[builder_.bus_numbered(row[end])]);
    builder_.note("a DC line became a load at each end, which may carry any current");
  }

  // As with other details, a row whose bus or branch has gone from the main tables is passed over.
  void read_ranges(Network& network) {
    const Topology topology(network);
    const auto bus_in = [&](const Row& row, std::size_t column) {
      return topology.find_bus(builder_.whole_number(row[column], "a bus number", 0));
    };
    const auto range_in = [&](const Row& row, std::size_t column, double unit) {
      if (row[column] > row[column + 1]) builder_.fail("a range should have its least value first");
      return Range{row[column] * unit, row[column + 1] * unit};
    };
    const auto read_branches = [&](std::string_view field, std::optional<Range> Branch::* range,
                                   double unit) {
      for_each_row(field, 5, [&](const Row& row) {
        if (range == &Branch::tap_range) std::ignore = positive(row[4], "a ratio");
        if (bus_in(row, 1) < 0 || bus_in(row, 2) < 0) return;
        const auto end = topology.find_end(bus_in(row, 1), bus_in(row, 2), row.text(3));
        if (end && end->end == End::from) network.branches[end->branch].*range = range_in(row, 4, unit);
      });
    };
    read_branches("tap_ranges", &Branch::tap_range, 1);
    read_branches("shift_ranges", &Branch::shift_range_rad, to_radians(1));
    for_each_row("shunt_ranges", 3, [&](const Row& row) {
      if (const BusIndex bus = bus_in(row, 1); bus >= 0)
        network.buses[bus].shunt_range_pu = range_in(row, 2, 1 / network.base_mva);
    });
    for_each_row("confirmed_zero_injections", 1, [&](const Row& row) {
      if (const BusIndex bus = bus_in(row, 1); bus >= 0)
        network.buses[bus].zero_injection_confirmed = network.buses[bus].zero_injection;
    });
    for_each_row("free_injections", 1, [&](const Row& row) {
      if (const BusIndex bus = bus_in(row, 1); bus >= 0) allow_any_current(network.buses[bus]);
    });
    round_ranges_to_file_precision(network);
  }

  MatlabFields fields_;
  CaseBuilder builder_;
  bool has_ratios_of_zero_ = false;
  std::map<double, Row> bus_details_;
  std::map<std::tuple<double, double, double>, Row> branch_details_;
  std::map<std::pair<double, double>, std::vector<double>> reactances_;  // By bus numbers.
  std::map<std::pair<BusIndex, BusIndex>, int> parallel_counts_;
  std::vector<std::pair<BusIndex, std::int32_t>> substations_;
};

}  // namespace

ImportedCase parse_matpower(std::string_view text, const std::string& name) {
  return MatpowerReader(text, name).read();
}

}  // namespace meridian::grid
