#pragma once

#include <map>
#include <set>
#include <string>
#include <unordered_map>

#include "grid/case_file.hpp"
#include "grid/equipment/equipment.hpp"

namespace meridian::grid {

// What a branch with no impedance gets. A real bus tie has about as much, and less would cost the
// estimate its precision. The buses stay apart, so that the tie's current and breaker can be measured.
constexpr double least_impedance_pu = 1e-5;

inline Complex usable_impedance(Complex impedance_pu) {
  return std::abs(impedance_pu) < least_impedance_pu / 100 ? Complex{0, least_impedance_pu} : impedance_pu;
}

constexpr std::size_t case_buses_max = 1'000'000;

// Collects what a reader finds, and applies the rules that every format shares.
class CaseBuilder {
 public:
  explicit CaseBuilder(std::string name) : name_(std::move(name)) {}

  Network& network() { return imported_.network; }
  // What errors and notes are about, from here on.
  void set_line(int line) {
    line_ = line;
    subject_.clear();
  }
  void set_subject(const Label& label) { subject_ = label.name.empty() ? label.id : label.name; }

  // The bus is a zero-injection bus until a load or generator is added to it.
  BusIndex add_bus(Bus bus);
  [[nodiscard]] BusIndex bus_numbered(double number) const;
  [[nodiscard]] bool has_bus(std::int32_t number) const { return by_number_.contains(number); }
  void add_load(BusIndex bus, Complex power_pu);
  void add_generator(Generator generator);
  // Once all generators are added. A bus's type can show one that the file doesn't list.
  void account_for_unlisted_generators();
  // An empty circuit becomes the branch's count among those in parallel, or the next number that the
  // whole case leaves free. So does one that repeats a name.
  void add_branch(Branch branch);
  void pass_over_branch();  // It keeps its row number.

  // One note stands for all that share its text, with their count and the first one's line or subject.
  void note(const std::string& text);

  // Puts buses that transformers or ties join in one substation.
  ImportedCase finish(std::string format);
  // Checks the equipment against a finished network, and adds it.
  void attach(Network& network, Equipment equipment) const;
  // Hands over the buses and branches so far, and starts again with the same notes and bases.
  Network restart();
  std::string clean_name(std::string_view name);

  [[nodiscard]] std::int32_t whole_number(double value, std::string_view what, std::int32_t least,
                                          std::int32_t most = std::numeric_limits<std::int32_t>::max()) const;

  template <class... Args>
  [[noreturn]] void fail(fmt::format_string<Args...> cause, Args&&... args) const {
    throw Error("{}:{}: {}", name_, subject_.empty() ? std::to_string(line_) : ' ' + subject_,
                fmt::format(cause, std::forward<Args>(args)...));
  }

 private:
  struct Note {
    std::string first_place;
    int count = 0;
  };

  void add_loop(const Branch& branch);
  void number_circuits();

  std::string name_;
  int line_ = 1;
  std::string subject_;
  ImportedCase imported_;
  std::unordered_map<std::int32_t, BusIndex> by_number_;
  std::map<std::pair<BusIndex, BusIndex>, std::set<std::string>> circuits_;  // In lower case.
  std::map<std::string, Note> notes_;
};

// See file_precision.hpp.
void round_to_file_precision(Network& network);
void round_ranges_to_file_precision(Network& network);  // A part of the above.

}  // namespace meridian::grid
