#include "web/sheet/sheet.h"

#include <gmock/gmock.h>

#include <boost/json/parse.hpp>

#include "web/sheet/cells.h"

namespace fabric::sheet {
namespace {

namespace json = boost::json;
using testing::HasSubstr;
using namespace std::string_literals;

Sheet read_sheet(std::string_view bytes) {
  return sheet::read_sheet(
      bytes, [](std::string_view name) { return name.starts_with("mon") || name == "MON 55\""; },
      [](std::string_view name) { return name == "cam1" || name == "cam2"; });
}

TEST(Sheet, ReadsEveryWayOfSavingAlike) {
  const json::value expected = json::parse(
      R"([{"destination": "mon1", "source": "cam, left"}, {"destination": "mon2", "source": "cam2", "audio": null}])");
  const std::string sheets[] = {
      "destination,source,audio\nmon1,\"cam, left\",\nmon2,cam2,(none)\n",
      "destination;source;audio\r\nmon1;cam, left;\r\nmon2;cam2;(none)",
      "destination\tsource\taudio\rmon1\tcam, left\t\rmon2\tcam2\t(None)\r",
      "\xEF\xBB\xBF\"Destination\";SOURCE;Audio 1\r\nmon1;\"cam, left\"\r\n mon2\xC2\xA0; cam2 ;(none)\r\n",
      "Final, 2\nsep=;\n;;\n\ndestination;source;audio\n\nmon1;cam, left\n;;\nmon2;cam2;(none)\n\n",
      ";Audio;Notes;Source;Destination;\n;;\"two\nlines\";cam, left;mon1;\n;;spare;;;\n;(none);;cam2;mon2;\n",
      "No.;destination;source;audio\n1;mon1;cam, left\n2;mon2;cam2;(none)\n3;;;\n",
      "Destination | Source\ndestination;source;audio\nmon1;cam, left\nmon2;cam2;(none)\n",
      "\uFEFFdestination;source;audio;#\nmon1;cam, left\ndestination;source;audio;#\nmon2;cam2;(none);\xE9",
      "destination;source;audio;Remarks\nmon1;cam, left;;wide\nmon2;cam2;(none)\n",
      "destination;source;audio\nmon1;cam, left;\nDestination;Source;Audio 1;\nmon2;cam2;(none)\n",
      "destination;source;audio\nmon1;cam, left;\ndestination;source;audio\nmon2;cam2;(none)\n"};
  for (const std::string& text : sheets) EXPECT_EQ(json::value(read_sheet(text).routes), expected) << text;
}

TEST(Sheet, ARemarkMayNameDestinations) {
  EXPECT_EQ(read_sheet("Notes;destination;source\nmon1;;\nWall: mon1, mon2;;\n;mon1;cam1\n").routes.size(),
            1U);
}

TEST(Sheet, ARemarkMayListSources) {
  for (const std::string notes : {"\"Order:\ncam1, cam2, cam1\"", "\n,,standby: cam1; cam2"})
    EXPECT_EQ(read_sheet("destination,source,notes\nmon1,cam2," + notes).routes.size(), 1U);
}

TEST(Sheet, ReadsEveryEncodingThatExcelSaves) {
  std::string little = "\xFF\xFE";
  std::string big = "\xFE\xFF";
  for (const char16_t unit : std::u16string_view(u"destination\tsource\r\nrégie\tcam–1\r\n")) {
    little += {static_cast<char>(unit), static_cast<char>(unit >> 8)};
    big += {static_cast<char>(unit >> 8), static_cast<char>(unit)};
  }
  const json::array expected = {{{"destination", "régie"}, {"source", "cam–1"}}};
  for (const std::string& bytes :
       {little, big, little.substr(2), big.substr(2), "destination,source\nrégie,cam–1"s,
        "destination,source\nr\351gie,cam\2261"s})
    EXPECT_EQ(read_sheet(bytes).routes, expected);
}

TEST(Sheet, ARouteMayLookLikeAHeader) {
  EXPECT_EQ(read_sheet("destination,source,notes\nmon1,video,destination\n").routes.size(), 1);
}

TEST(Sheet, CountsRowsAsASpreadsheetDoes) {
  EXPECT_THAT(read_sheet("Title\r\n\r\ndestination,source,notes\r\na,b,\"x\r\ny\"\r\n\r\nc,d\r\n").rows,
              testing::ElementsAre(4, 6));
}

TEST(Sheet, NamesTheCause) {
  const std::pair<std::string, std::string> cases[] = {
      {"", "no row is a header"},
      {"mon1,cam1\n", "no row is a header"},
      {"destination,source\n\n", "row 1: no routes"},
      {"\ndestination,source,vidoe\n", R"(row 2: unknown column "vidoe" (did you mean "video"?))"},
      {"destination,source,Source\n", "two columns"},
      {"destination,source\nmon1,cam1,cam2\n", "row 2: column 3 has a value but no heading"},
      {"destination,video,audio\nmon1,a,b\ndestination,audio,video\nmon2,b,a\n",
       "row 3: it is a second header"},
      {"\uFEFFdestination,video,audio\nmon1,a,b\n\uFEFFdestination,audio,video\nmon2,b,a\n",
       "row 3: it is a second header"},
      {"destination;source\nmon1;a\ndestination,source\nmon2,b\n", "row 3: it is a second header"},
      {"No.;destination;source\n1;mon1;a\n2,mon2,cam2\n", "row 3: it has another separator"},
      {"No.;destination;source\n1;mon1;a\n2,mon2,cma2\n", "row 3: it has another separator"},
      {"No.;destination;source\n1;mon1;a\n2,nom2,cam2\n", "row 3: it has another separator"},
      {"notes,destination,source\n,mon1,a\n\tmon2\tcam2\n", "row 3: it has another separator"},
      {"No.,destination,source\n1,mon1,a\ndestination;source\nmon2;b\n", "row 3: it has another separator"},
      {"No.,Notes,destination,source\n1,,mon1,a\n2;tight, left;mon2;cam2\n",
       "row 3: it has another separator"},
      {"Notes,destination,source\n,mon1,a\nmon2;cam2\n", "row 3: it has another separator"},
      {"No.,label,destination,source\n1,Left,mon1,cam1\nmon2,cam2\n", "row 3: its names are under"},
      {"destination,source,notes\nmon1,cam1,\"\nmno2,cam2,\"\n", "row 2: a quotation mark"},
      {"destination,source,notes\nmon1,cam1,\" \nmno2,cam2,\"\n", "row 2: a quotation mark"},
      {"destination,notes,source\nmon1,\",cam1\nmno2,\",cam2\n", "row 2: a quotation mark"},
      {"destination,source,notes,label\nmon1,cam1,\",b\nmno2,cam2,\",c\n", "row 2: a quotation mark"},
      {"notes,destination,source\n\",mno1,cam1\n\",mon2,cam2\n", "row 2: a quotation mark"},
      {"No.,notes,destination,source\n1,,mon1,a\n2;wide, then close;mno2;cam2\n",
       "row 3: it has another separator"},
      {"No.,notes,destination,source\n1,,mon1,a\n2;x;mno2;cam2,wide\n", "row 3: it has another separator"},
      {"destination,source\n,cam1\n", "row 2: it has no destination"},
      {"destination,source\nmon1,\n", R"(row 2: "mon1" has no source)"},
      {"destination,source\nmon1,cam1\nmon2,\"cam2\nmon3,cam3\n", "row 3: a quotation mark"},
      {"PK\3\4\24\0\0\0"s, "save the sheet as CSV"},
      {"\xFF\xFE"
       "d\0e\0s\0t"s,
       "it is not text"}};
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { read_sheet(entry.first); },
                testing::ThrowsMessage<SheetError>(HasSubstr(entry.second)));
  }
}

TEST(Sheet, RefusesARouteAboveTheHeader) {
  for (const std::string above : {"mon1,cam1", "mon1,cma1", "mno1,cam1", "mno1,,cam1:audio2", "mno1,(none)",
                                  "mon1;cam1", "cam1,mon1"}) {
    for (const char* below : {"mon2,cam2\n", ""}) {
      EXPECT_THAT([&] { read_sheet("Act 1\n" + above + "\ndestination,source,audio\n" + below); },
                  testing::ThrowsMessage<SheetError>(HasSubstr("row 2: it looks like a route")))
          << above;
    }
  }
}

TEST(Sheet, SkipsTitlesThoughTheyFillSeveralCellsOrNameADestination) {
  EXPECT_THAT(read_sheet("mon1\nDate,5 May\nmon1,,wall\ndestination,source,notes\nmon1,cam1\n").rows,
              testing::ElementsAre(5));
}

TEST(Sheet, NeverJoinsTwoNumbersOfAHeading) {
  for (const std::string heading : {"Audio 1-2", "audio 1 2", "Audio 1.2", "audio_1_6", "Audio 1 - 4"}) {
    EXPECT_THAT([&] { read_sheet("destination," + heading + "\nmon1,cam1\n"); },
                testing::ThrowsMessage<SheetError>(HasSubstr("unknown column \"" + heading)));
  }
  EXPECT_TRUE(read_sheet("destination,Audio-12\nmon1,cam1\n").routes.at(0).as_object().contains("audio12"));
}

TEST(Sheet, ReadsEveryRowWhateverQuotationMarksItsNotesHave) {
  for (const std::string note : {R"("A" camera)", R"("A"B)", R"("A" "B" C)", R"(the "A")", R"("A" to 55")"}) {
    const std::string text = "\"Final\" order\ndestination,source,notes\nmon1,cam1," + note +
                             "\nmon2,cam2,wide\nmon3,cam3,55\"\nmon4,cam4,\n";
    EXPECT_EQ(read_sheet(text).rows, (std::vector<std::size_t>{3, 4, 5, 6})) << note;
  }
}

TEST(Sheet, RefusesANoteThatHasSwallowedRows) {
  for (const char* text :
       {"destination,source,notes\nmon1,cam1,\"A camera\nmon2,cam2\nmon3,cam3,55\"\n",
        "destination,source,notes\nmon1,cam2,\"wide\nmon2,cam3,\nmon3,\"cam4\",\n",
        "destination, source, notes\nmon1, cam2, \"wide\nmon3, \"cam4\"\n",
        "destination,source,notes\nmon1,cam2,\"wide\nmon3,VT 55\"\n",
        "destination,source,notes\nmon1,cam2,\"wide\nmon2, cam3, x\nMON 55\",cam4\n",
        "destination,source,notes\nmon1,cam2,\"wide\nMON 55\",cam4\n",
        "notes, destination, source, audio\n\"wide, mon1, cam2\non the 55\", mon3, cam4\n",
        "destination, source, audio, notes\nmon1, cam2, , \"wide\nmon2, cam3\nmon3, cam4, \"\n",
        "Act 1\n\"Wall\ndestination,source\nmon1,cam1\n55\"\ndestination,source\nmon2,cam2\n",
        "destination,source,notes\nmon2,cam2,\"\nmon3,cam2,\"\nmon4,cam2\n",
        "notes,destination,source\r\n\",mon2,cam2\r\n\",mon3,cam2\r\n",
        "notes,destination,source\n\"A camera,mon1,cam1\n55\",mon2,cam2\n"}) {
    EXPECT_THAT([&] { read_sheet(text); },
                testing::ThrowsMessage<SheetError>(HasSubstr("row 2: a quotation")));
  }
}

TEST(Sheet, ReadsANameThatHasALineBreakAtEitherEnd) {
  EXPECT_EQ(read_sheet("source,destination\na,\"mon1\n\"\nb,\"\nmon2\"\n").routes.size(), 2);
}

TEST(Sheet, ReadsANoteOfSeveralLinesOfProse) {
  EXPECT_EQ(
      read_sheet("destination,source,notes\na,b,\"Wide\npan, tilt, zoom\nmics A,B\n1,000 seats\"\nc,d\n")
          .routes.size(),
      2);
}

TEST(Sheet, ReadsItsOwnExportOfNamesWithSpacesAtTheirEnds) {
  for (const std::string name : {"VT 1 ", " VT", " =1", "' a '", "'a'", "'=a'", " ", "a\xC2\xA0"}) {
    const json::array routes = {{{"destination", name}, {"source", name}}};
    EXPECT_EQ(read_sheet(write_sheet(routes)).routes, routes) << name;
  }
}

TEST(Sheet, ExportsNoFormulaAndReadsItsOwnExport) {
  for (const std::string name : {"=1+1", "+a", "-a", "@SUM(A1)", "'=a", "'a", "a;=b", "a\",=b", "caméra"}) {
    const json::array routes = {{{"destination", name}, {"video", name}, {"data", nullptr}},
                                {{"destination", "desk"}, {"audio", "mic"}, {"audio2", "mic"}}};
    const std::string text = write_sheet(routes);
    EXPECT_THAT(text, testing::Not(testing::ContainsRegex("(\n|[^\"],|[^\"]\",)\"?[-=+@]"))) << name;
    EXPECT_EQ(read_sheet(text).routes, routes) << text;
  }
  EXPECT_EQ(write_cell(" =1"), "\"' =1'\"");
}

}  // namespace
}  // namespace fabric::sheet
