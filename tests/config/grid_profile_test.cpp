#include <fmt/core.h>

#include "config/grid_profile_csv.h"
#include "config/scenario.h"
#include "core/file.h"
#include "core/temporary_directory.h"
#include "tests/config/input_error.h"

namespace peerex {
namespace {

std::string normalise_csv(const std::string& text) { return format_profile_csv(parse_profile_csv(text, "x.csv", 50)); }

TEST(ProfileCsv, SpellingsOfOneFileGiveOneProfile) {
  const std::string expected_text = "time_ms,voltage_pu,frequency_hz\n0,1,50\n1000,1.01,49.95\n2000,1.02,49.9\n";
  for (const char* text : {
           "\xef\xbb\xbftime_ms,voltage_pu,frequency_hz\r\n0,1,50\r\n1000,1.01,49.95\r\n,,\r\n2000,1.02,49.9",
           "sep=;\nTime (ms);Voltage [pu];Frequency Hz\n0;1;50\n1.000;1,01;49,95\n2 000,0;1,02;49,9\n",
           "Export of \"Bus 1\n\n\"frequency_hz\"\t note\tvoltage_pu\ttime_s\n50\t\"a\tb\nc\"\t1\t0\n49.9\t\t1.02\t2\n"
           "# a comment\n\t\t\t2\n",
           "time_s;voltage_pu;frequency_hz\n[s];p.u.;Hz\n0 s;1 pu;50Hz\n1 s;1,01;49,95 Hz\n2;1,02;49,9\n",
           "time_ms,voltage_pu,frequency_hz\nms,-,Hz\n0,1,50\n2000,1.02,49.9\n",
           ",time_ms,voltage_pu,frequency_hz,\n0,\"2,000\",+1.02,4.99E+01,\n1,\"1,000\",1.01,49.95,\n2,0,1,50,\n",
           "time_ms,voltage_pu,frequency_hz\n0,1,\n0,,50\n1000,1.01\ntime_ms,voltage_pu,frequency_hz\n2000,1.02,49.9\n",
           "timestamp,voltage_pu,frequency_hz\n2026-03-29 "
           "01:59:59.5+01:00,1,50\n2026-03-29T03:00:00.500+0200,1.01,49.95\n"
           "2026-03-29T01:00:01.5Z,1.02,49.9\n",
       }) {
    const std::string result = normalise_csv(text);
    const bool has_middle_row = result.find("\n1000,") != std::string::npos;
    EXPECT_EQ(result, has_middle_row ? expected_text : "time_ms,voltage_pu,frequency_hz\n0,1,50\n2000,1.02,49.9\n")
        << text;
  }
}

TEST(ProfileCsv, KeepsLeadingRowsWithATimestampAndNoVoltage) {
  EXPECT_EQ(normalise_csv("timestamp,voltage_pu,power_mw\nUTC+1,-,MW\n2026-03-01 10:00:00,,5\n2026-03-01 10:00:10,1,5\n"
                          "2026-03-01 10:00:12,1.01,5\n"),
            normalise_csv("time_ms,voltage_pu\n0,1\n10000,1\n12000,1.01\n"));
}

TEST(ProfileCsv, RefusesAmbiguousInputWithItsLine) {
  for (const auto& [text, expected_message] : std::initializer_list<std::pair<std::string, const char*>>{
           {"", "x.csv:1: none of the first 100 lines is a header"},
           {"time,voltage_pu\n0,1\n", "expected time_ms, time_s or timestamp"},
           {"time_ms,power\n0,1\n", "neither voltage_pu nor frequency_hz"},
           {"time_ms,voltage_kv,frequency_hz\n0,400,50\n", "column \"voltage_kv\": expected the name voltage_pu"},
           {"time_ms,voltage_pu,grid_frequency_hz\n0,1,49\n", "column \"grid_frequency_hz\": expected the name"},
           {"time_ms,bus_voltage_pu,frequency_hz\n0,1,49\n", "column \"bus_voltage_pu\": expected the name"},
           {"time_ms,voltage_pu,f (Hz)\n0,1,49\n", "expected the name frequency_hz"},
           {"time_ms,ΔVoltage (pu),frequency_hz\n0,1,49\n", "expected the name voltage_pu"},
           {"Time (µs),voltage_pu\n0,1\n", "expected time_ms, time_s or timestamp"},
           {"Time [\xb5s],voltage_pu\n0,1\n", "expected time_ms, time_s or timestamp"},
           {"time_s,voltage_pu\nµs,pu\n0,1\n", "x.csv:2: time_s = "},
           {"time_ms,voltage_pu\n0,1\n#DIV/0!,1.1\n", "x.csv:3: time_ms = \"#DIV/0!\": expected a number"},
           {"time_s,voltage_pu,frequency_hz\n0,1,50\n2,0.9", "x.csv:3: the file ends within this row"},
           {"time_s,frequency_hz,quality\n1,49,98\n", "the next cell can be its decimals"},
           {"time_ms,voltage_pu,voltage_pu\n0,1,1\n", "has 2 columns voltage_pu"},
           {"time_ms,voltage_pu\n", "no row follows the header"},
           {"time_ms,voltage_pu\n0,\n", "the column voltage_pu has no value"},
           {"time_ms,voltage_pu\n0,1,02\n", "x.csv:2: cell 3 has no column"},
           {"title\ntime_ms,voltage_pu\n0,1\n5,Bad\n", "x.csv:4: voltage_pu = \"Bad\": expected a number"},
           {"time_ms,voltage_pu\ns,pu\n0,1\n", "time_ms = \"s\": expected a number"},
           {"time_s,voltage_pu\n5 ms,1\n", "expected a number"},
           {"time_ms,voltage_pu\n0,NaN\n", "expected a number"},
           {"time_ms,voltage_pu\n,1\n", "time_ms = \"\": expected a number"},
           {"time_ms,voltage_pu\n0,0\n", "out of range"},
           {"time_ms,frequency_hz\n0,60\n", "expected 45 to 55, around plant.frequency_hz"},
           {"time_ms;frequency_hz\n1.000;50\n", "this can be 1 or 1000"},
           {"time_ms;frequency_hz\n0;50,1\n1;50.1\n", "expected a number such as 1,5"},
           {"time_ms,voltage_pu\n0,1\n0,1.1\n", "for a step, put the rows 1 ms apart"},
           {"time_ms,voltage_pu\n0,1\n2,1\n1,1\n", "x.csv:4: time_ms = \"1\": the rows are not in time order"},
           {"time_s,voltage_pu\n1767225600,1\n", "within three years of the start of the run"},
           {"timestamp,voltage_pu\n01/02/2026 10:00:00,1\n", "such as 2026-01-31"},
           {"timestamp,voltage_pu\n2026-02-30 10:00:00,1\n", "such as 2026-01-31"},
           {"time_ms,voltage_pu\n0,\"1\n1,1\n", "x.csv:2: a closing quote is missing"},
           {"time_ms,voltage_pu\n0,1" + std::string(70'000, ','), "exceeds the limit of 65536 bytes"}}) {
    EXPECT_THAT([input = text] { return normalise_csv(input); }, throws_input_error(expected_message)) << text;
  }
}

TEST(ProfileCsv, IgnoresFlagsAndOtherQuantities) {
  for (const char* const text :
       {"time_ms,frequency_hz,undervoltage_alarm\n0,50.0,1\n", "time_ms,frequency_hz,quality\n0,50,192\n",
        "time_ms,frequency_hz,error\n0,50,0\n", "time_ms,Frequency（Hz）\n0,50\n",
        "time_ms,frequency_hz,P (pu),u01_pu,valve_pu\n0,50.0,1,1,1\n",
        "time_ms,frequency_hz,u12_power_pu,u12_pu,U1 P (pu),bus_load_pu\n0,50.0,1,1,1,1\n",
        "time_ms,frequency_hz,Voltage quality\nms,Hz,pu\n0,50.0,1\n",
        "time_ms,frequency_hz,S (kVA),extension\n0,50.0,1,1\n"}) {
    EXPECT_EQ(normalise_csv(text), "time_ms,frequency_hz\n0,50\n") << text;
  }
}

TEST(ProfileCsv, RefusesAVoltageColumnThatIsNamedByItsSymbol) {
  for (const std::string name :
       {"U (pu)", "V_pu", "vm_pu", "V_bus [kV]", "Ut [p.u.]", "Spannung (pu)", "Tensión (pu)", "Bus 7 (kV)", "Vab (pu)",
        "U12 [p.u.]", "U_L1 (pu)", "Bus 3 (pu)", "ETERM (pu)", "m:u1 in p.u."})
    EXPECT_THROW(normalise_csv("time_ms,frequency_hz," + name + "\n0,50.0,0.2\n"), InputError) << name;
}

TEST(ProfileCsv, RefusesAColumnThatItsUnitOrAnotherLanguageIdentifies) {
  for (const char* const text :
       {"time_s,voltage_pu,G1\ns,pu,Hz\n0,1.0,48\n", "time_s,frequency_hz,U\ns,Hz,pu\n0,50.0,0.2\n",
        "time_s,frequency_hz,Vbus\ns,Hz,kV\n0,50.0,20\n", "time_s,voltage_pu,Fréquence\n0,1.0,48\n",
        "time_s,voltage_pu,Frekvens\n0,1.0,48\n"})
    EXPECT_THROW(normalise_csv(text), InputError) << text;
}

TEST(GridProfile, StoredScenarioKeepsTheSettingsThatItsVoltageReplaces) {
  const std::string text = format_scenario(parse_scenario(R"(grid.voltage_pu = 0.99
      grid_profile.csv = "time_ms,voltage_pu\n0,0.93\n")"));
  const GridConfig grid =
      parse_scenario(text, std::array<std::string, 1>{R"(grid_profile.csv="time_ms,frequency_hz\n0,50.0\n")"})
          .plant.grid;
  EXPECT_EQ(grid.voltage_pu, 0.99);
  EXPECT_GT(grid.fluctuation_pu, 0);
}

TEST(ProfileCsv, ReadsRowsThatBeginWithAnErrorValueOrAQuotedNumberSign) {
  for (const std::string note : {"#N/A", "#NV", "#DIV/0!", "#NAME?", "#¡VALOR!", "#####", "\"#2\""}) {
    EXPECT_EQ(normalise_csv("note,time_ms,frequency_hz\n" + note + ",0,49.2\n#a,5,48\n\"# b, c\",,\nd,9,50\n"),
              "time_ms,frequency_hz\n0,49.2\n9,50\n")
        << note;
  }
}

TEST(GridSourceCursor, InterpolatesBetweenRowsAndHoldsBeyondThem) {
  GridSourceCursor cursor(parse_scenario(R"(grid_profile.csv = "time_ms,frequency_hz\n100,49\n300,51\n400,50.5")"));
  for (const auto& [time_ms, expected_hz] : {std::pair(0, 49.0), {250, 50.5}, {300, 51}, {9000, 50.5}, {150, 49.5}}) {
    const GridSource source = cursor.read_source(time_ms * kMillisecond);
    EXPECT_NEAR(50 * (1 + source.speed_deviation_pu), expected_hz, 1e-12);
    EXPECT_EQ(source.voltage_pu, 1);
  }
}

class ProfileFile : public testing::Test {
 protected:
  /// Returns a scenario of 10 s whose plant file, in a subdirectory, names a profile with `row_count` rows.
  std::filesystem::path write_scenario(int row_count, int interval_ms) {
    std::string text = "time_ms,voltage_pu\n";
    for (int row = 0; row < row_count; ++row) text += fmt::format("{},1.0{}\n", row * interval_ms, row % 3);
    create_directory(directory_.get_path() / "plant");
    replace_file(directory_.get_path() / "plant/day.csv", text);
    replace_file(directory_.get_path() / "plant/plant.toml", "grid.profile_file = 'day.csv'");
    replace_file(directory_.get_path() / "scenario.toml", "duration_ms = 10000\nplant_file = 'plant/plant.toml'");
    return directory_.get_path() / "scenario.toml";
  }

  TemporaryDirectory directory_;
};

TEST_F(ProfileFile, AStoredScenarioHoldsOnlyTheRowsNearItsRun) {
  const std::string text = format_scenario(load_scenario(write_scenario(86'400, 1000)));
  EXPECT_LT(text.size(), 2000);
  const Scenario stored = parse_scenario(text);
  EXPECT_EQ(format_scenario(stored), text);
  EXPECT_EQ(stored.plant.grid.fluctuation_pu, 0);
  EXPECT_NEAR(GridSourceCursor(stored).read_source(9500 * kMillisecond).voltage_pu, 1.005, 1e-12);
  EXPECT_NO_THROW(std::ignore = parse_scenario(text, std::array<std::string, 1>{"duration_ms=80000"}));
  std::vector<std::string> overrides{"duration_ms=80001"};
  EXPECT_THAT([&] { return parse_scenario(text, overrides); }, throws_input_error("lacks the later rows"));
  overrides.push_back("grid.profile_file=" + (directory_.get_path() / "plant/day.csv").string());
  EXPECT_EQ(parse_scenario(text, overrides).grid_profile->rows.size(), 86'400);
}

TEST_F(ProfileFile, RefusesAMissingFileAndTooManyRows) {
  const std::filesystem::path path = write_scenario(400'001, 1);
  EXPECT_THAT([&] { return load_scenario(path, std::array<std::string, 1>{"duration_ms=inf"}); },
              throws_input_error("the run uses 400001 rows of the profile, and the limit is 400000"));
  remove(directory_.get_path() / "plant/day.csv");
  EXPECT_THAT([&] { return load_scenario(path); }, throws_input_error("plant.toml:1: grid.profile_file"));
}

TEST(UnitRatings, EitherAllUnitsHaveOneOrNone) {
  EXPECT_THAT([] { return parse_scenario("unit.u02.generator.rating_mva = 50"); },
              throws_input_error("unit u02 has generator.rating_mva, but u01 has none"));
}

}  // namespace
}  // namespace peerex
