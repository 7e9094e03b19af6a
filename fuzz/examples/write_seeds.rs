//! Writes each target's seeds into `corpus/TARGET`.

use std::{fs, io, path::Path};

fn main() -> io::Result<()> {
    for (target, seeds) in kumo_fuzz::seeds::generate_seeds() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("corpus")
            .join(target);
        fs::create_dir_all(&directory)?;
        for (index, seed) in seeds.iter().enumerate() {
            fs::write(directory.join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}
