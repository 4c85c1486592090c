#include "analytics/equipment.hpp"

#include <map>
#include <unordered_set>

#include "estimation/finding_names.hpp"
#include "grid/equipment/couplers.hpp"
#include "grid/equipment/feeders.hpp"

namespace meridian::analytics {

Equipment::Equipment(grid::ModelPtr whole, double model_error)
    : model(std::move(whole)),
      network(model->network),
      topology(network),
      capacity_pu(network.buses.size()),
      has_generator(network.buses.size()),
      has_meter(network.branches.size()),
      grids(grid::find_islands(network)),
      cells(model->cells.count()) {
  const auto cell_of = [this](BranchIndex branch) -> Cell& {
    return cells[model->cells.cell_of_branch(branch) - 1];
  };
  for (BranchIndex branch = 0; branch < branch_count(); ++branch) {
    const grid::Branch& one = network.branches[branch];
    cell_of(branch).lines.push_back({branch, one.from, one.to, one.in_service, grid::admittance_of(one)});
  }
  for (const grid::TapChanger& changer : model->tap_changers)
    cell_of(changer.branch).tap_changers.push_back(changer.branch);
  for (grid::ChannelIndex channel = 0; channel < std::ssize(model->channels); ++channel) {
    if (const BranchIndex branch = model->channels[channel].branch; branch >= 0)
      cell_of(branch).currents.push_back(
          {channel, branch, model->stations[model->channels[channel].station].is_signed()});
  }
  for (const grid::Channel& channel : model->channels) {
    if (channel.branch >= 0) has_meter[channel.branch] = true;
    if (channel.branch < 0 || !model->stations[channel.station].is_signed()) continue;
    forgeable_pu = std::max(forgeable_pu, static_cast<float>(5 * channel.sigma_pu));
    forgeable_share =
        std::max(forgeable_share, static_cast<float>(5 * std::hypot(model_error, channel.sigma_rel)));
  }
  for (const grid::Bus& bus : network.buses) load_mw += bus.load_pu.real() * network.base_mva;
  for (const grid::Generator& generator : network.generators) {
    capacity_pu[generator.bus] += std::max({generator.power_max_pu, generator.power_pu.real(), 0.0});
    has_generator[generator.bus] = true;
  }
  couplers = grid::couplers_of(network);
}

bool Equipment::reads_as(const Equipment& other) const {
  using Meaning = std::tuple<std::string, Complex, std::vector<grid::Term>>;
  // By bus and name, as a station may have got another id.
  const auto meanings_in = [](const Equipment& one) {
    std::map<std::pair<BusNumber, std::string>, std::vector<Meaning>> meanings;
    for (const grid::Channel& channel : one.model->channels)
      meanings[{one.number_of(channel.bus), channel.name}].emplace_back(
          channel.branch < 0 ? "" : one.name_of(channel.branch), channel.correction, channel.terms);
    for (BranchIndex branch = 0; branch < one.branch_count(); ++branch)
      meanings[{-1, one.name_of(branch)}] = {{"", one.network.branches[branch].impedance_pu, {}}};
    return meanings;
  };
  const auto others = meanings_in(other);
  return std::ranges::all_of(meanings_in(*this), [&](const auto& own) {
    const auto same = others.find(own.first);
    return same == others.end() || same->second == own.second;
  });
}

std::vector<BusNumber> Equipment::numbers_of(std::span<const BusIndex> buses) const {
  std::vector<BusNumber> numbers;
  for (const BusIndex bus : buses) numbers.push_back(number_of(bus));
  std::ranges::sort(numbers);
  return numbers;
}

std::string Equipment::name_of(BranchIndex branch) const {
  return estimation::name_of(*model, {estimation::Subject::branch, branch}).channel;
}

std::optional<grid::BranchEnd> Equipment::find_end(BusNumber bus, const std::string& branch) const {
  const BusIndex index = topology.find_bus(bus);
  if (index < 0) return std::nullopt;
  for (const grid::BranchEnd& end : topology.ends_at(index)) {
    if (name_of(end.branch) == branch) return end;
  }
  return std::nullopt;
}

BusIndex Equipment::host_of(BusIndex bus) const {
  const auto ends = topology.ends_at(bus);
  const bool is_fed =
      ends.size() == 1 && ends[0].end == grid::End::to && grid::is_feeder(network.branches[ends[0].branch]);
  return is_fed ? ends[0].far_bus : bus;
}

std::vector<BusIndex> Equipment::around(std::vector<BusIndex> buses, int branches) const {
  std::unordered_set<BusIndex> seen(buses.begin(), buses.end());
  for (std::size_t next = 0; branches-- > 0;) {
    for (const std::size_t ring_end = buses.size(); next < ring_end; ++next) {
      for (const grid::BranchEnd& end : topology.ends_at(buses[next])) {
        if (seen.insert(end.far_bus).second) buses.push_back(end.far_bus);
      }
    }
  }
  return buses;
}

}  // namespace meridian::analytics
