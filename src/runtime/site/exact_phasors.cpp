#include "site/exact_phasors.hpp"

#include "site/folder.hpp"
#include "site/history/history.hpp"

namespace meridian::site {
namespace {

constexpr double rounding_share = 1e-13;  // Files have 14 digits.

struct Stored {
  static constexpr std::uint8_t current_format = 1;

  std::uint8_t format = current_format;
  std::vector<Complex> voltages_pu;
  std::vector<Complex> corrections;
  MERIDIAN_FIELDS(format, voltages_pu, corrections)
};

template <class Row>
void restore(std::vector<Row>& rows, Complex Row::* field, const std::vector<Complex>& exact) {
  for (std::size_t index = 0; index < std::min(rows.size(), exact.size()); ++index) {
    Complex& value = rows[index].*field;
    if (std::abs(value - exact[index]) <= rounding_share * std::abs(value)) value = exact[index];
  }
}

}  // namespace

void record_exact_phasors(const Site& site) {
  if (std::filesystem::exists(site.folder / exact_phasors_name)) return;
  const grid::Model& first = *site.history->origin->models.front().model;
  Stored stored;
  for (const grid::Bus& bus : first.network.buses) stored.voltages_pu.push_back(bus.voltage_pu);
  for (const grid::Channel& channel : first.channels) stored.corrections.push_back(channel.correction);
  replace_file(site.folder / exact_phasors_name, as_text(encode(stored)));
}

void restore_exact_phasors(grid::Model& first, const std::filesystem::path& folder) {
  const std::filesystem::path file = folder / exact_phasors_name;
  if (!std::filesystem::exists(file)) return;
  const std::string bytes = read_file(file);
  try {
    if (kind_of(as_bytes(bytes)) != Stored::current_format) throw Malformed("its format is unknown");
    const auto stored = decode<Stored>(as_bytes(bytes));
    restore(first.network.buses, &grid::Bus::voltage_pu, stored.voltages_pu);
    restore(first.channels, &grid::Channel::correction, stored.corrections);
  } catch (const Malformed& error) {
    throw Error("{} is damaged, so copy it from another bundle: {}", file.string(), error.what());
  }
}

}  // namespace meridian::site
