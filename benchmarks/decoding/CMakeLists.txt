# late_decoder.py builds this source against an installation. The target applies this project's warnings and linters.
add_library(late_decoder_objects OBJECT late_decoder_rider.c)
target_include_directories(late_decoder_objects PRIVATE ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/examples)
