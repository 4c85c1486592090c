#include <fmt/format.h>

#include <map>
#include <set>

#include "cases/solved_case.hpp"
#include "tables/text.hpp"

namespace meridian::cases {
namespace {

constexpr std::int32_t raw_bus_number_max = 999'997;
constexpr std::size_t raw_name_bytes_max = 12;

// RAW has no escapes, and readers differ on quotation marks, commas and slashes inside a name.
std::string raw_text(std::string_view name, std::size_t bytes_max = std::string::npos) {
  std::string text = tables::printable(name);
  std::ranges::replace_if(
      text, [](char letter) { return std::string_view("'\",/@").find(letter) != std::string_view::npos; },
      ' ');
  std::size_t size = std::min(text.size(), bytes_max);
  while (size < text.size() && (text[size] & 0xC0) == 0x80) --size;
  return text.substr(0, size);
}

// Gives ids of one or two letters, and keeps the model's where it fits.
class RawIds {
 public:
  std::string take(std::pair<grid::BusIndex, grid::BusIndex> place, std::string wanted = {}) {
    constexpr std::string_view letters = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";
    const auto fits = [&](const std::string& id) {
      return !id.empty() && id.size() <= 2 && id.find_first_not_of(letters) == std::string::npos;
    };
    for (std::size_t count = 1; !fits(wanted) || !taken_[place].insert(wanted).second; ++count) {
      if (count == letters.size() * letters.size())
        throw Error("RAW can't hold {} devices at one place", count);
      wanted = count < letters.size()
                   ? std::string{letters[count]}
                   : std::string{letters[count / letters.size()], letters[count % letters.size()]};
    }
    return wanted;
  }

 private:
  std::map<std::pair<grid::BusIndex, grid::BusIndex>, std::set<std::string>> taken_;
};

class RawWriter {
 public:
  explicit RawWriter(const SolvedCase& solved)
      : solved_(solved), network_(without_transformer_charging(solved.network)) {
    std::set<std::int32_t> taken;
    for (const grid::Bus& bus : network_.buses) taken.insert(bus.number);
    for (std::int32_t spare = 1; const grid::Bus& bus : network_.buses) {
      const bool fits = bus.number >= 1 && bus.number <= raw_bus_number_max;
      while (!fits && !taken.insert(spare).second) ++spare;
      numbers_.push_back(fits ? bus.number : spare);
    }
    for (const grid::Generator& unit : network_.generators) {
      if (!unit.in_service || network_.buses[unit.bus].type != grid::BusType::load) continue;
      network_.buses[unit.bus].type = grid::BusType::generator;
      fixed_plants_.insert(unit.bus);
    }
  }

  std::string write() {
    line("0, {}, 33, 0, 1, {}", network_.base_mva, network_.nominal_hz);
    line("The state at {}\nWritten by Meridian", format_time(solved_.time));
    write_buses();
    write_loads_and_shunts();
    write_generators();
    write_branches();
    std::string_view before = "TRANSFORMER";
    for (const char* section : {"AREA", "TWO-TERMINAL DC", "VSC DC LINE", "IMPEDANCE CORRECTION",
                                "MULTI-TERMINAL DC", "MULTI-SECTION LINE", "ZONE", "INTER-AREA TRANSFER",
                                "OWNER", "FACTS DEVICE", "SWITCHED SHUNT", "GNE", "INDUCTION MACHINE"})
      end_section(std::exchange(before, section), section);
    line("0 / END OF {} DATA\nQ", before);
    return std::move(text_);
  }

 private:
  template <class... Args>
  void line(fmt::format_string<Args...> format, Args&&... args) {
    fmt::format_to(std::back_inserter(text_), format, std::forward<Args>(args)...);
    text_ += '\n';
  }

  void end_section(std::string_view name, std::string_view next) {
    line("0 / END OF {} DATA, BEGIN {} DATA", name, next);
  }

  // With a point always, as some readers take a number's type from how it is written.
  static std::string real(double value) { return fmt::format("{:#.13g}", value + 0.0); }
  [[nodiscard]] std::string mega(Complex pu) const {
    return real(pu.real() * network_.base_mva) + ", " + real(pu.imag() * network_.base_mva);
  }
  static int area_of(const grid::Bus& bus) { return std::clamp(bus.area, 1, 9999); }

  void write_buses() {
    for (std::size_t index = 0; const grid::Bus& bus : network_.buses) {
      const std::int32_t number = numbers_[index++];
      const std::string name = raw_text(bus.name, raw_name_bytes_max);
      line("{}, '{:<12}', {}, {}, {}, 1, 1, {}, {}, 1.1, 0.9, 1.1, 0.9{}", number, name, real(bus.base_kv),
           static_cast<int>(bus.type), area_of(bus), real(std::abs(bus.voltage_pu)),
           real(to_degrees(std::arg(bus.voltage_pu))),
           number == bus.number && name == bus.name
               ? ""
               : fmt::format(" / {} {}", bus.number, raw_text(bus.name)));
    }
    end_section("BUS", "LOAD");
  }

  void write_loads_and_shunts() {
    for (std::size_t index = 0; index < numbers_.size(); ++index) {
      const grid::Bus& bus = network_.buses[index];
      if (bus.load_pu != 0.0)
        line("{}, '1', 1, {}, 1, {}, 0.0, 0.0, 0.0, 0.0, 1, 1, 0", numbers_[index], area_of(bus),
             mega(bus.load_pu));
    }
    end_section("LOAD", "FIXED SHUNT");
    for (std::size_t index = 0; index < numbers_.size(); ++index) {
      const grid::Bus& bus = network_.buses[index];
      if (bus.shunt_pu != 0.0) line("{}, '1', 1, {}", numbers_[index], mega(bus.shunt_pu));
    }
    end_section("FIXED SHUNT", "GENERATOR");
  }

  // PSS/E leaves out a generator at a load bus, so one that doesn't regulate has its Mvar as both limits.
  void write_generators() {
    RawIds ids;
    for (const grid::Generator& unit : network_.generators) {
      const bool regulates = !fixed_plants_.contains(unit.bus);
      const double mvar = unit.power_pu.imag() * network_.base_mva;
      line("{}, '{}', {}, {}, {}, {}, 0, {}, 0.0, 1.0, 0.0, 0.0, 1.0, {}, 100.0, {}, 0.0, 1, 1.0",
           numbers_[unit.bus], ids.take({unit.bus, 0}), mega(unit.power_pu), real(regulates ? 9999 : mvar),
           real(regulates ? -9999 : mvar), real(unit.voltage_setpoint_pu), real(network_.base_mva),
           int{unit.in_service}, real(unit.power_max_pu * network_.base_mva));
    }
    end_section("GENERATOR", "BRANCH");
  }

  void write_branches() {
    RawIds ids;
    for (const grid::Branch& branch : network_.branches) {
      if (branch.transformer) continue;
      line("{0}, {1}, '{2}', {3}, {4}, {5}, {6}, {6}, {6}, 0.0, 0.0, 0.0, 0.0, {7}, 1, 0.0, 1, 1.0",
           numbers_[branch.from], numbers_[branch.to],
           ids.take(std::minmax(branch.from, branch.to), branch.circuit), real(branch.impedance_pu.real()),
           real(branch.impedance_pu.imag()), real(branch.charging_pu), real(branch.rating_mva),
           int{branch.in_service});
    }
    end_section("BRANCH", "TRANSFORMER");
    for (std::size_t index = 0; const grid::Branch& branch : network_.branches) {
      const std::string& name = solved_.branch_labels[index++].name;
      if (!branch.transformer) continue;
      line("{}, {}, 0, '{}', 1, 1, 1, 0.0, 0.0, 2, '{:<12}', {}, 1, 1.0", numbers_[branch.from],
           numbers_[branch.to], ids.take(std::minmax(branch.from, branch.to), branch.circuit),
           raw_text(name, raw_name_bytes_max), int{branch.in_service});
      line("{}, {}, {}", real(branch.impedance_pu.real()), real(branch.impedance_pu.imag()),
           real(network_.base_mva));
      line("{0}, 0.0, {1}, {2}, {2}, {2}, 0, 0, 1.1, 0.9, 1.1, 0.9, 33, 0, 0.0, 0.0, 0.0\n1.0, 0.0",
           real(branch.tap), real(to_degrees(branch.shift_rad)), real(branch.rating_mva));
    }
  }

  const SolvedCase& solved_;
  grid::Network network_;
  std::vector<std::int32_t> numbers_;  // By bus.
  std::set<grid::BusIndex> fixed_plants_;
  std::string text_;
};

}  // namespace

std::string format_raw(const SolvedCase& solved) { return RawWriter(solved).write(); }

}  // namespace meridian::cases
