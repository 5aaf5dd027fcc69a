twinrender_add_test(picture twinrender_handover_picture PNG::PNG)
