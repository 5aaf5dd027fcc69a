twinrender_add_module(engine_process fmt::fmt Threads::Threads)
