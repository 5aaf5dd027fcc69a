set(TWINRENDER_FONT_PATH /usr/share/fonts/truetype/dejavu/DejaVuSans.ttf CACHE FILEPATH "The font that --picture reads")

twinrender_add_module(handover_picture twinrender_pictures fmt::fmt)
target_link_libraries(twinrender_handover_picture PRIVATE Freetype::Freetype)
target_compile_definitions(twinrender_handover_picture PRIVATE TWINRENDER_FONT_PATH="${TWINRENDER_FONT_PATH}")
