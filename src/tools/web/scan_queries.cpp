#include "web/scan_queries.hpp"

#include "archive/analog_blocks.hpp"
#include "grid/topology.hpp"
#include "tables/csv_writer.hpp"

namespace meridian::web {

void get_analogs(const Request& request, Answer& answer) {
  request.allow_only({"time"});
  const SlotRate rate = request.site->settings.rate;
  const Instant time = request.has("time") ? request.time("time") : request.now();
  std::vector<Slot> slots;
  for (Instant second = std::max(time - scan::ScanOptions{}.age_max, Instant{}); second <= time; second += 1s)
    slots.push_back(archive::analog_slot(rate, second));
  std::string text;
  tables::CsvWriter table(tables::CsvWriter::append_to(text),
                          {"time", "quantity", "bus", "to_bus", "circuit", "value", "sigma"});
  const archive::Completeness completeness = archive::read_analog_items(
      answer.archive(), slots,
      [&](const archive::Item& item) {
        const scans::AnalogBatch batch = scans::decode_analogs(
            item.body, std::chrono::floor<std::chrono::seconds>(rate.time_of(item.slot)));
        const grid::ModelPtr model =
            request.site->find_model(batch.model, item.slot, {}, site::Search::thorough);
        if (!model) throw HttpError(503, "some analogs name a model that this gateway doesn't know");
        const grid::Network& network = model->network;
        for (const scan::Analog& analog : batch.analogs) {
          if (!scans::fits(analog, network)) continue;
          const grid::Branch* branch = analog.branch < 0 ? nullptr : &network.branches[analog.branch];
          const std::string to_bus =
              branch == nullptr ? ""
                                : std::to_string(network.buses[bus_at(*branch, opposite(analog.end))].number);
          table.row(analog.time, to_string(analog.quantity), network.buses[analog.bus].number, to_bus,
                    branch == nullptr ? "" : branch->circuit, static_cast<float>(analog.value),
                    static_cast<float>(analog.sigma));
        }
      },
      archive::Seconds::so_far);
  if (!completeness.complete()) throw HttpError(503, *completeness.doubts.begin());
  table.finish();
  answer.write("text/csv", text);
}

void post_analogs(const Request& request, Answer& answer) {
  constexpr std::size_t unknown_analogs_listed_max = 20;
  constexpr Duration ahead_max = 1s;
  request.allow_only({});
  const Instant now = request.asked_at.value_or(wall_clock());
  const grid::ModelPtr model = request.site->ready_model_at(now);
  // SCADA has points that a model lacks, and one of those must not cost the whole scan.
  Json unknown = Json::array();
  std::size_t unknown_count = 0;
  std::vector<scan::Analog> analogs = scan::read_analogs(
      tables::CsvReader::from_text(request.body, "analogs.csv", scan::required_analog_columns),
      model->network, [&](std::string_view reason) {
        if (++unknown_count <= unknown_analogs_listed_max) unknown.push_back(reason);
      });
  // One that is dated ahead would stay fresh for longer than it is.
  const std::size_t ahead =
      std::erase_if(analogs, [&](const scan::Analog& analog) { return analog.time > now + ahead_max; });
  archive::ArchiveReader& stores = answer.archive();
  const archive::AnalogsFate fate =
      scans::save_analogs(stores, *model, [&] { return request.now(); }, analogs);
  if (fate == archive::AnalogsFate::too_many)
    throw HttpError(
        429,
        fmt::format("these are more analogs than the model could need: the stores take {} readings "
                    "of each of its points in {} s, from all senders together. Send fewer, or less often",
                    archive::analog_tables_a_period, archive::analog_ration_period / 1s));
  if (fate != archive::AnalogsFate::saved)
    throw HttpError(504,
                    "three stores have not saved these analogs. They may still take effect, and it is safe "
                    "to send them again");
  answer.write(Json{{"saved", analogs.size()},
                    {"ahead_of_clock", ahead},
                    {"unknown_count", unknown_count},
                    {"unknown", std::move(unknown)}});
}

void ScanQueries::get(const Request& request, Answer& answer) {
  request.allow_only({"time"});
  const Instant latest = request.now() - scans::scan_delay;
  const Instant time =
      scans::scan_at_or_before(request.has("time") ? std::min(request.time("time"), latest) : latest);
  archive::ArchiveReader& stores = answer.archive();
  std::unique_lock lock(mutex_);
  net::SharedText text = time == time_ ? text_ : nullptr;
  if (!text) {
    const scans::Scan scan = reader_.scan_at(stores, time);
    text = net::share(to_json(scan, [](std::int32_t) { return true; }) + "\n");
    if (scan.state && scan.completeness.complete()) std::tie(time_, text_) = std::pair(time, text);
  }
  lock.unlock();
  answer.give("application/json", text);
}

}  // namespace meridian::web
