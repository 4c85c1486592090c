#include "alarms/archived_sightings.hpp"

#include "gateway/retelling.hpp"

namespace meridian::alarms {

Fetched fetch_sightings(archive::ArchiveReader& reader, logbook::Span span, std::uint32_t every) {
  const site::Site& site = *reader.site();
  Fetched fetched{span};
  gateway::Retelling retelling(site, {}, [&](const client::Estimate& estimate, const grid::ModelPtr& model) {
    if (estimate.mark == wire::Mark::first) fetched.sightings.push_back({model, estimate});
  });
  bool knows_models = true;
  const archive::Completeness completeness =
      reader.read_estimates(archive::slots_between(site.settings.rate, span.from, span.until),
                            [&](Slot slot, std::uint32_t version, ByteView record) {
                              if (version == 1 && slot % every == 0) knows_models &= retelling.add(record);
                            });
  retelling.finish();
  fetched.is_whole = knows_models && completeness.complete();
  if (!fetched.is_whole) reader.forget_failures();
  return fetched;
}

}  // namespace meridian::alarms
