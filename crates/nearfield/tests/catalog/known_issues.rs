//! Expected failures. Each shows a bug that the README lists.

use nearfield_membership::function::{FunctionConfig, FunctionKind};
use nearfield_worker::package::{Manifest, relocate_function};

use crate::support::*;

#[test]
#[should_panic(expected = "the version ran the edited script")]
fn a_version_that_was_pinned_without_its_external_script_ignores_an_edit() {
    let external = Project::new("").unwrap();
    external.write_file("program.sh", "printf old").unwrap();
    let script_path = external.get_path("program.sh");
    // Release 0.5.0 gave this declaration an empty manifest.
    let mut config = FunctionConfig {
        command: vec!["sh".into(), script_path.to_string_lossy().into()],
        directory: "/app".into(),
        ..FunctionConfig::new(FUNCTION.parse().unwrap(), "1", FunctionKind::Program)
    };
    relocate_function(&mut config, "/copy".into(), &Manifest::default()).unwrap();
    external.write_file("program.sh", "printf edited").unwrap();
    let mut command = std::process::Command::new(&config.command[0]);
    let output = command.args(&config.command[1..]).output().unwrap();
    assert_ne!(
        output.stdout, b"edited",
        "the version ran the edited script"
    );
}
