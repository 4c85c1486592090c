#pragma once

#include <map>
#include <vector>

#include "grid/formats/raw_substations.hpp"
#include "grid/star.hpp"

namespace meridian::grid {

// Transformers can be built only once the tables that correct their impedances, later in the file, are read.
class RawTransformers {
 public:
  RawTransformers(CaseBuilder& builder, RawSubstations& substations, int version)
      : builder_(builder), substations_(substations), version_(version) {}

  void read_units(RawLines& lines);
  void read_correction_tables(RawLines& lines);
  void build();

 private:
  // The heading, the impedances, then one for each winding.
  using Unit = std::vector<RawRecord>;

  [[nodiscard]] double ratio_of(const Unit& unit, std::size_t winding, std::size_t field = 1) const;
  [[nodiscard]] Complex impedance_of(const Unit& unit, std::size_t pair) const;
  [[nodiscard]] Complex magnetising_of(const Unit& unit) const;
  [[nodiscard]] Complex correction_of(const Unit& unit, std::size_t winding) const;
  [[nodiscard]] double nominal_over_base(const Unit& unit, std::size_t winding) const;
  [[nodiscard]] double base_kv_of(const Unit& unit, std::size_t winding) const;
  [[nodiscard]] double rating_over_base(const Unit& unit, std::size_t pair) const;
  [[nodiscard]] Branch branch_from(const Unit& unit, std::size_t winding, BusIndex to,
                                   Complex impedance_pu) const;
  [[nodiscard]] double positions_of(const Unit& unit, std::size_t winding) const;
  void add_range(const Unit& unit, std::size_t winding, Branch& branch) const;
  void build_star(const Unit& unit);

  CaseBuilder& builder_;
  RawSubstations& substations_;
  int version_;
  std::vector<Unit> units_;
  std::map<int, std::map<double, Complex>> corrections_;  // Factors, by table and then by ratio or angle.
  std::int32_t next_star_number_ = first_star_number;
};

}  // namespace meridian::grid
