# Run while installing. The journal and the experiments are not installed, so each link to them in the pages
# under `manual` becomes a plain mention of the file.
file(GLOB_RECURSE pages "$ENV{DESTDIR}${manual}/*.md")
foreach(page IN LISTS pages)
  file(READ "${page}" text)
  string(REGEX REPLACE "\\[([^][]*)\\]\\((\\.\\./)*((journal|experiments)[^)#]*)[^)]*\\)"
         "\\1 (`\\3` in the source)" text "${text}")
  file(WRITE "${page}" "${text}")
endforeach()
