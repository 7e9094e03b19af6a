#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| kumo_fuzz::check_change_stream(input));
