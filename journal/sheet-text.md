# The text of sheets

## Problem

Excel's plain "CSV" is Windows-1252 in western Europe and the Americas, and its "Unicode text" is UTF-16. Both were refused.
So was a name whose accents were stored as separate characters, as they are when pasted from a Mac's file names, and a column
headed "No.". Worse, a sheet with one mistyped name fired all its other rows.

## Who decides the encoding

The aim was to leave this wholly to a library. Two guessers were tried, each on 500 drawn sheets of 2 to 33 routes, with one to
three accented names, saved in each encoding. A miss is a sheet that did not come back as the text that was saved.

| Misses in 500 | UTF-8 | Windows-1252 | UTF-16 |
|---|---|---|---|
| uchardet 0.0.7, names only | 146 | 97 | 0 |
| ICU 72, names only | 0 | 0 | 0 |
| uchardet, with a column of English notes | 135 | 104 | 0 |
| ICU, with a column of English notes | **320** | 0 | 0 |

ICU looked perfect, and was nearly chosen. But it weighs the evidence for a language against the evidence for UTF-8, and
ordinary notes outweigh a few accented names. Both would misread UTF-8 sheets that had always worked.

So a two-line rule names the encoding, and one call to `iconv` converts. A byte-order mark means UTF-16; valid UTF-8 is
UTF-8; anything else is Windows-1252. A sheet in another code page gives names that the plant lacks, and is rejected whole.
Plant files are read in the same way. Files that a plant file names are not, since their bytes are in the stored digest.

## Accents

Composing the sheet's accents would have broken a plant whose own names are decomposed. Instead, the index that already matched
names in any letter case now folds accents too (utf8proc), so every interface gains it. An exact match still comes first.
ICU can do this, but it would add a 30 MB table and a shared C++ library to a program that a host runs by the hundred.

## All or nothing

It is the default for sheets, as it already was for saved salvos and the console. JSON files keep the API's default, since
programs write them and read the answer.
