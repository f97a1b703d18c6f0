#include "scenario/order_table.hpp"

#include "support/input_error_matcher.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;

const std::string command = "[command]\nradios = [2, 0]\n";
const std::string order = "[[order]]\nat_s = 10\nkind = 'evacuate'\n";

class OrderTableTest : public testing::Test {
 protected:
  Scenario load_tables(const std::string& tables) {
    directory.write_file("roster.csv",
                         "radio,name,crew,division\n1,Ana,\"Crew \"\"1\"\"\",A\n3,Ben,Crew 2,A\n");
    return load_scenario(directory.write_file(
        "scenario.toml",
        "duration_s = 60\nroster = 'roster.csv'\n" + tables + "[generator]\nradio_count = 5\n"));
  }

  TemporaryDirectory directory;
};

TEST_F(OrderTableTest, WrittenScenarioHasTheSameOrders) {
  const Scenario scenario =
      load_tables(command + "acknowledge_delay_s = 4\nemergency_delay_s = 2.5\n" + order +
                  "crew = 'Crew \"1\"'\ncancel_s = 20\ncancelled_by = 2\n" + order +
                  "division = 'A'\nissuer = 2\nsupersedes = 0\neast_m = -5.5\nnorth_m = 7\n" +
                  order + "radios = [4, 1]\n" + order);
  ASSERT_EQ(scenario.orders.size(), 4);
  EXPECT_THAT(list_roster_addressees(scenario, scenario.orders[0]), ElementsAre(1));
  EXPECT_THAT(list_roster_addressees(scenario, scenario.orders[1]), ElementsAre(1, 3));
  EXPECT_THAT(list_roster_addressees(scenario, scenario.orders[2]), ElementsAre(1, 4));
  EXPECT_EQ(scenario.orders[3].audience, Audience::everyone);
  EXPECT_EQ(make_provisioning(scenario, 2, {}, 0).command_post_index, 1);
  EXPECT_EQ(make_provisioning(scenario, 1, {}, 0).command_post_index, std::nullopt);
  const Scenario copy = load_scenario(write_scenario(scenario, directory.get_path() / "copy"));
  EXPECT_EQ(copy.command, scenario.command);
  EXPECT_EQ(copy.orders, scenario.orders);
}

TEST_F(OrderTableTest, InvalidTablesNameTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {order, "needs a radio in command.radios"},
      {"[command]\nradios = [0, 1, 2, 3, 4]\n", "at most 4 radios"},
      {command + "acknowledge_delay_s = [5, 4]\n", "[minimum, maximum]"},
      {command + order + "issuer = 1\n", "not in command.radios"},
      {command + order + "crew = 'Crew 3'\n", "nobody in the roster has this crew"},
      {command + order + "division = ''\n", "nobody in the roster has this division"},
      {command + order + "zone = 'north'\n", "no [[zone]] table has this ID"},
      {command + order + "division = 'A'\nradios = [1]\n", "at most one of"},
      {command + order + "east_m = 5\n", "north_m"},
      {command + order + "supersedes = 0\n", "of an earlier order"},
      {command + order + "cancel_s = 9\n", "cancel_s"},
      {command + order + "cancelled_by = 2\n", "cancel_s"},
      {command + "[[order]]\nat_s = 1\nkind = 'go_to_point'\n", "east_m"}};
  for (const auto& invalid : cases) {
    EXPECT_THAT([&] { load_tables(invalid.first); }, throws_input_error(invalid.second));
  }
}

}  // namespace
}  // namespace ridgeline
