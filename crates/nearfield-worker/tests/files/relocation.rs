//! A function runs from the copy of its files.

use std::os::unix::fs::symlink;

use nearfield_worker::package::relocate_function;

use super::*;

#[test]
fn only_an_interpreter_and_unpinned_absolute_paths_stay_outside_the_copy() {
    let directory = create_directory(&["run", "lib/a.py", "venv/bin/python3", "venv/pyvenv.cfg"]);
    symlink("/bin/sh", directory.path().join("shell")).unwrap();
    let source = directory.path().to_string_lossy();
    for (command, files, expected) in [
        (
            "./run SRC/lib --x=SRC/lib/a.py",
            &["lib"][..],
            "./run /copy/lib --x=/copy/lib/a.py",
        ),
        (
            "SRC/run SRC SRC/out.log",
            &["lib"],
            "/copy/run SRC SRC/out.log",
        ),
        ("./run", &[], "./run"),
        ("./shell run", &["lib"], "SRC/./shell run"),
        ("venv/bin/python3 run", &["lib"], "SRC/venv/bin/python3 run"),
    ] {
        let command = command.replace("SRC", &source);
        let command = Vec::from_iter(command.split(' '));
        let mut config = declare_function(directory.path(), &command, Some(files));
        let manifest = FileScanner::default().scan_function(&config).unwrap();
        relocate_function(&mut config, "/copy".into(), &manifest);
        assert_eq!(config.command.join(" "), expected.replace("SRC", &source));
    }

    let mut config = declare_function(directory.path(), &[], Some(&["lib"]));
    config.environment = [
        ("OUTPUT".into(), source.to_string()),
        ("PYTHONPATH".into(), format!("{source}:{source}/lib:/opt")),
    ]
    .into();
    relocate_function(
        &mut config,
        "/copy".into(),
        &scan_directory(directory.path()),
    );
    assert_eq!(
        Vec::from_iter(config.environment.values()),
        [&source, "/copy/:/copy/lib:/opt"]
    );
}
