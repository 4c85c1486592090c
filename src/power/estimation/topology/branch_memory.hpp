#pragma once

#include <map>

#include "base/time.hpp"
#include "estimation/readings.hpp"

namespace meridian::estimation {

// Remembers the breakers and metered branches that were last seen otherwise than the model has them, so that
// the model's word isn't taken again when their stations fall silent.
//
// It goes by nothing but the findings of estimates, which may be anyone's, of any version and model, and in
// any order. Only an estimate that heard from a breaker's station or a branch's meter can end such a memory.
// So a solver that knew nothing does no harm to those that do, and learns from the first of their estimates.
// A model that takes the breaker or meter away ends nothing, as that says nothing of the branch.
class BranchMemory {
 public:
  // What tells a circuit from those beside it, should a later model number them anew.
  struct Marks {
    std::optional<Complex> impedance_pu{};  // Unless a parallel circuit has the same.
    std::vector<Complex> others_pu{};       // The impedances of the parallel circuits.
    StationId station = 0;
    std::string signal{};  // That station's bit or current on the circuit. Empty if there is none.
  };
  // In terms that outlast a model. This is stored.
  struct Name {
    std::int32_t from = 0;  // Bus numbers.
    std::int32_t to = 0;
    std::string circuit;
    bool in_service = true;  // As modelled. Once the operator changes that, the operator's word stands.
    StationId station = 0;   // Of a breaker; 0 for the branch itself.
    grid::End end{};
    MERIDIAN_FIELDS(from, to, circuit, in_service, station, end)

    // Only between standing() and restore(): they are neither stored nor compared.
    std::optional<Marks> marks{};

    auto operator<=>(const Name& other) const { return fields() <=> other.fields(); }
    bool operator==(const Name& other) const { return fields() == other.fields(); }
  };

  using Switched = std::span<const grid::BranchIndex>;  // As in grid::Arrangement.

  void learn(const grid::Model& model, Instant time, std::span<const Finding> findings,
             Switched switched = {});
  // After estimates were missed: doubts each branch whose breaker or meters this one didn't hear, until
  // another does.
  void doubt_unheard(const grid::Model& model, Instant time, std::span<const Finding> findings,
                     Switched switched = {});
  [[nodiscard]] Remembered recall(const grid::Model& model, Instant time, Switched switched = {});

  // Those that nothing has ended yet.
  [[nodiscard]] std::vector<Name> standing() const;
  // Another's, which only estimates later than `time` can end. What it has seen end stays ended.
  void restore(std::span<const Name> names, Instant time = Instant::min());

 private:
  struct Entry {
    Instant since = Instant::min();
    Instant last_seen = Instant::min();
    Instant until = Instant::max();
    grid::BranchIndex branch = 0;  // Where it was last found.
    std::optional<Marks> marks{};  // Its own there.
    bool was_heard = false;        // In an estimate that it learnt, and not only remembered by another.
    bool was_open = false;         // And not only in doubt.
    bool has_left = false;         // It ended only as the model lacked its branch, which may come back.
  };
  // A name in one model.
  struct Place {
    grid::BranchIndex branch = -1;    // -1 if the model lacks it, or only another cell can watch it.
    grid::End end{};                  // A breaker's.
    grid::BreakerIndex breaker = -1;  // -1 if the name's station has none there.
  };
  class Report;

  [[nodiscard]] std::vector<grid::BranchIndex> parallel_to(const grid::Network& network,
                                                           grid::BranchIndex branch) const;
  void place_at(const grid::Model& model, const Name& name, grid::BranchIndex branch, Entry& entry) const;
  bool find_branch(const grid::Model& model, const Name& name, Entry& entry) const;
  Place find(const grid::Model& model, const Name& name, Entry& entry) const;
  void note_unwatched(const grid::Model& model, grid::BranchIndex branch, Instant time, Switched switched);
  Entry& note(const grid::Model& model, const Name& name, grid::BranchIndex branch, Instant time, bool heard);
  [[nodiscard]] bool is_metered_in(const Report& report, grid::BranchIndex branch) const;
  void list_meters(const grid::Model& model);

  std::map<Name, Entry> entries_;
  Digest listed_{};                                            // The model that the rest are of.
  std::vector<grid::ChannelIndex> first_meter_, next_meter_;   // By branch and by channel; -1 for none.
  std::vector<grid::BranchIndex> first_branch_, next_branch_;  // By a branch's lower bus, and by branch.
  std::vector<bool> watched_elsewhere_;  // By branch: it has a meter or breaker that this cell lacks.
};

}  // namespace meridian::estimation
