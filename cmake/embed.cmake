# driftwell_embed(NAME FOLDER files...) compiles everything under FOLDER, and the other files, into the library
# driftwell_NAME, where query/answers/embedded.h lists them.
function(driftwell_embed name folder)
  file(GLOB_RECURSE files CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} ${folder}/*)
  list(APPEND files ${ARGN})
  foreach(file IN LISTS files)
    string(MD5 symbol ${file})
    set(symbol embedded_${symbol})
    string(APPEND symbols
      "asm(R\"(.pushsection .rodata\n${symbol}:\n.incbin \"${PROJECT_SOURCE_DIR}/${file}\"\n${symbol}_end:\n.popsection)\");\n"
      "extern \"C\" [[gnu::visibility(\"hidden\")]] const char ${symbol}[], ${symbol}_end[];\n")
    string(APPEND entries "{\"${file}\", {${symbol}, ${symbol}_end}},\n")
  endforeach()

  set(source ${CMAKE_BINARY_DIR}/embedded.cpp)
  file(CONFIGURE OUTPUT ${source} @ONLY CONTENT
    "#include \"query/answers/embedded.h\"\n${symbols}driftwell::EmbeddedFiles driftwell::embedded_files() { return {\n${entries}}; }\n")
  list(TRANSFORM files PREPEND ${PROJECT_SOURCE_DIR}/)
  set_source_files_properties(${source} PROPERTIES OBJECT_DEPENDS "${files}")
  target_sources(driftwell_${name} PRIVATE ${source})
endfunction()
